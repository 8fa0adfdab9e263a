package waves.cli.status;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.cli.common.When;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.api.VmStatus;
import waves.site.BadInput;
import waves.site.Shell;

@Command(
    name = "definition",
    description = "Print a VM's last libvirt XML, to start it elsewhere if its host has died.")
final class DefinitionCommand extends ClientCommand {
  @Parameters(paramLabel = "VM", description = "The VM.")
  String name;

  @Override
  public int run(ApiClient client) throws IOException {
    List<VmDefinition> found = client.definitions(name, this::note);
    VmStatus vm = status(client, found);
    VmDefinition best =
        VmDefinition.best(found, vm == null ? null : vm.host())
            .orElseThrow(() ->
                new IOException(
                    ("No scheduler that answered has a definition of \"%s\". Only agents that drive"
                            + " libvirt report one, from this release on. Use your own copy of the"
                            + " XML, or under bare QEMU your start program.")
                        .formatted(name)));
    note(
        "This is the definition of \"%s\" that the agent of %s reported. It was first seen at %s."
            .formatted(
                name, best.host(), When.words(best.seenEpochMs(), System.currentTimeMillis())));
    warn(best, vm);
    if (output.json) {
      print(best, _ -> {});
    } else {
      // A tab in a description is part of the definition, and cannot steer a terminal.
      PrintWriter out = spec.commandLine().getOut();
      out.print(
          Splitter.on('\t')
              .splitToStream(best.xml())
              .map(part -> Output.text(text -> text.print(part)))
              .collect(Collectors.joining("\t")));
      out.flush();
    }
    return Exit.OK;
  }

  /** Null if the cluster cannot say. A definition is of use even with no leader. */
  private @Nullable VmStatus status(ApiClient client, List<VmDefinition> found) {
    try {
      return client.vm(name);
    } catch (BadInput unknown) {
      if (found.isEmpty()) {
        throw new BadInput(unknown.getMessage() + " To list them, run: waves vms", unknown);
      }
      return null;
    } catch (IOException noLeader) {
      return null;
    }
  }

  private void warn(VmDefinition best, @Nullable VmStatus vm) {
    if (vm == null) {
      note(
          "The cluster cannot say where the VM is now. Start it only once you know that it runs"
              + " nowhere else, since two copies would corrupt its disks.");
    } else if (vm.state() == VmStatus.State.STOPPED || vm.state() == VmStatus.State.IN_DOUBT) {
      note(
          "Do not start it yet: a migration holds a stopped copy, which may be resumed. Run: "
              + Shell.command("waves why", name));
    } else if (vm.state() != VmStatus.State.GONE) {
      note(
          ("The VM may still run on %s, and a second copy would corrupt its disks. If that host is"
                  + " dead, make sure that its power is off, and first run: %s")
              .formatted(vm.host(), Shell.option("waves resolve --host-off", vm.host())));
    }
    note(
        vm != null && vm.state() == VmStatus.State.GONE
            ? vm.reason()
            : "It names its disks and files by their paths on %s.".formatted(best.host()));
    note(
        "Before you start it on another host, check that each path leads to this VM's own file"
            + " there. The path of a local disk may be that of another VM's, which it would boot"
            + " and overwrite.");
    if (vm != null && !vm.host().equals(best.host())) {
      note(
          "Its last host, %s, never reported one. Check the paths of the disks, which a migration may have changed."
              .formatted(vm.host()));
    }
    if (best.consoleLocked()) {
      note(
          "Its console's password is not kept, so the console is locked. To open it, set `passwd`"
              + " and remove `passwdValidTo` in the <graphics> element.");
    }
  }

  /** Notes go to standard error, so that the output can be given to {@code virsh define}. */
  private void note(String text) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(Output.text(out -> out.print(text)));
    err.flush();
  }
}
