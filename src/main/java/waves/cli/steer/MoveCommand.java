package waves.cli.steer;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.status.DrainsCommand;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command.Builder;
import waves.control.proto.MoveVms;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

@Command(name = "move", description = "Move VMs to a host, a rack or a hall.")
final class MoveCommand extends SteeringCommand {
  @Parameters(
      paramLabel = "VM",
      arity = "1..*",
      description = "A VM. To another hall, its declared group goes with it.")
  List<String> vms = List.of();

  @Option(names = "--first", description = "Ahead of all that waits.")
  boolean first;

  @Option(names = "--back", description = "Back to the hall that is being emptied.")
  boolean back;

  @Option(
      names = "--to",
      paramLabel = "HOST|RACK|HALL",
      description =
          "Where to, within their hall too. Default: out of the hall that is being emptied.")
  @Nullable String to;

  @Option(
      names = "--watch",
      description = "With --to, follow the move until it is over. Leaving changes nothing.")
  boolean watch;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    return watch ? DrainsCommand.sendAndFollow(this, client) : super.run(client);
  }

  @Override
  public void ask(Builder command, ApiClient client) {
    if (to != null && (to.isEmpty() || back)) {
      throw new BadInput(
          "--to needs the name of a host, a rack or a hall, and cannot go with --back.");
    } else if (watch && to == null) {
      throw new BadInput(
          "--watch goes with --to. Follow any other move with `waves status VM --watch`.");
    }
    command.setMove(
        MoveVms.newBuilder()
            .addAllVms(vms)
            .setFirst(first)
            .setBack(back)
            .setTo(Strings.nullToEmpty(to)));
  }
}
