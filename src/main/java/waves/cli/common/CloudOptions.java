package waves.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.scheduler.openstack.CloudClient;
import waves.scheduler.openstack.CloudsFile;
import waves.site.BadInput;

/** Names an OpenStack cloud. */
public final class CloudOptions {
  @Option(
      names = "--cloud",
      paramLabel = "NAME",
      description = "An OpenStack cloud, by its name in clouds.yaml.")
  @Nullable String name;

  @Option(
      names = "--clouds",
      paramLabel = "FILE",
      description = "That clouds.yaml. Default: where the openstack client looks.")
  @Nullable Path file;

  @Option(names = "--cloud-region", paramLabel = "NAME", description = "Default: as in that file.")
  @Nullable String region;

  /** Null if no cloud was named. */
  public @Nullable CloudClient client() throws IOException {
    if (name == null && (file != null || region != null)) {
      throw new BadInput("--clouds and --cloud-region need --cloud NAME.");
    }
    return name == null
        ? null
        : new CloudClient(new CloudsFile(name, file, region, System.getenv()));
  }
}
