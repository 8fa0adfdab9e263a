package waves.cli.common;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import waves.control.proto.FilesOrigin;
import waves.site.SiteReader;

/** The option of the commands that give a cluster a site's files. */
public final class Overwrite {
  private static final int MOST_COPY_CHARS = 1_000;

  @Option(
      names = "--overwrite",
      description = "Take the files even if they undo a change that was made from another copy.")
  boolean given;

  /** Tells the cluster which copy of the site this is, and how old. */
  public FilesOrigin origin(Path site) throws IOException {
    String copy = site.toRealPath().toString();
    return FilesOrigin.newBuilder()
        .setCopy(
            Ascii.truncate(
                CharMatcher.javaIsoControl().replaceFrom(copy, '?'), MOST_COPY_CHARS, ""))
        .setExportedEpochMs(SiteReader.exportedEpochMs(site))
        .setOverwrite(given)
        .build();
  }
}
