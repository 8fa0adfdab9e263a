package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.AcceptUnknown;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.Watch;
import waves.cli.text.VmText;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.site.BadInput;

@Command(name = "status", description = "Show the progress of the evacuation, or of one VM.")
public final class StatusCommand extends ClientCommand {
  @Parameters(paramLabel = "VM", arity = "0..1", description = "Only this VM.")
  @Nullable String vm;

  @Option(
      names = "--watch",
      description = "Keep showing it until nothing is left to move. Leaving it changes nothing.")
  boolean watch;

  @Option(
      names = "--list",
      paramLabel = "STATE",
      description = "List every VM in a state: ${COMPLETION-CANDIDATES}.")
  VmStatus.@Nullable State list;

  @Option(names = "--cold", description = "List every VM that cannot move live, with the reason.")
  boolean cold;

  @Mixin AcceptUnknown acceptUnknown;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (cold) {
      if (vm != null || watch || list != null) {
        throw new BadInput("--cold goes with no VM, --watch or --list.");
      }
      List<VmStatus> vms = client.coldMoves();
      print(vms, out -> vms.forEach(one -> out.println(VmText.coldMove(one))));
      noteIfNone(vms, "No VM is known to need a cold move.");
      return Exit.OK;
    }
    if (list != null) {
      if (vm != null || watch) {
        throw new BadInput("--list goes with neither a VM nor --watch.");
      }
      List<VmStatus> vms = client.vms(list);
      print(vms, out -> vms.forEach(one -> out.println(VmText.line(one))));
      noteIfNone(vms, "No VM is in that state.");
      return Exit.OK;
    }
    String name = vm;
    Watch.Source source =
        name == null ? () -> frame(client.status(), acceptUnknown) : () -> frame(client.vm(name));
    PrintWriter terminal = spec.commandLine().getOut();
    if (watch) {
      return new Watch(terminal, output.json).follow(source);
    }
    Watch.Frame frame = source.next();
    print(frame.value(), frame.words());
    return Exit.OK;
  }

  public static Watch.Frame frame(Status status, AcceptUnknown acceptUnknown) {
    Watch.Ending ending =
        switch (status.verdict().outcome()) {
          case OPEN -> Watch.Ending.NOT_YET;
          case DONE -> Watch.Ending.WELL;
          case IN_DOUBT -> {
            if (acceptUnknown.accepts(status.verdict())) {
              yield Watch.Ending.WELL;
            }
            yield status.verdict().notKnown() ? Watch.Ending.NOT_KNOWN : Watch.Ending.IN_DOUBT;
          }
          case MISSED -> Watch.Ending.BADLY;
        };
    return new Watch.Frame(
        status, out -> StatusText.print(status, out), StatusText.headline(status), ending);
  }

  private static Watch.Frame frame(VmStatus vm) {
    boolean asAsked = vm.state() == VmStatus.State.MOVED || vm.state() == VmStatus.State.STAYING;
    Watch.Ending ended = asAsked ? Watch.Ending.WELL : Watch.Ending.BADLY;
    return new Watch.Frame(
        vm,
        out -> VmText.print(vm, out),
        VmText.line(vm),
        vm.state().underWay() ? Watch.Ending.NOT_YET : ended);
  }

  /** Standard output stays empty, for scripts that count its lines. */
  private void noteIfNone(List<VmStatus> vms, String words) {
    if (vms.isEmpty() && !output.json) {
      spec.commandLine().getErr().println(words);
    }
  }
}
