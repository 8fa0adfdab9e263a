package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.lab.qemu.ScriptedLeader.until;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Step;

@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
class QemuDiskMovesIT extends DiskMovesContract {
  @Override
  String makeHost(String host) throws IOException {
    Path home = folder.resolve(host);
    String start =
        """
        #!/bin/sh
        home=%s vm=$1 bytes=$2
        shift 2
        exec qemu-system-x86_64 -daemonize -nodefaults -display none -m "${bytes}B" \\
          -qmp "unix:$home/$vm.own,server=on,wait=off" \\
          -blockdev "qcow2,node-name=first,file.driver=file,file.filename=$home/disks/$vm/qcow2" \\
          -device virtio-blk-pci,id=virtio-disk0,drive=first \\
          -blockdev "raw,node-name=second,file.driver=file,file.filename=$home/disks/$vm/raw" \\
          -object throttle-group,id=limits -object iothread,id=io \\
          -blockdev throttle,node-name=limited,throttle-group=limits,file=second \\
          -device virtio-blk-pci,id=virtio-disk1,drive=limited,iothread=io "$@"
        """;
    Files.writeString(home.resolve("start"), start.formatted(home));
    run("chmod +x", home.resolve("start"));
    return "qemu:%1$s?start=%1$s/start".formatted(home);
  }

  @Override
  void boot(String host) throws IOException {
    Path home = folder.resolve(host);
    run(
        "%s/start %s %d".formatted(home, vm, MEMORY_BYTES),
        new QemuFolder(home).monitorOptions(vm).toArray());
  }

  @Override
  JsonNode call(String host, String command, Map<String, ?> arguments) throws IOException {
    var address = UnixDomainSocketAddress.of(folder.resolve(host, vm + ".own"));
    try (Qmp qmp = Qmp.over(SocketChannel.open(address), vm, Duration.ofSeconds(60), _ -> {})) {
      return qmp.call(command, arguments);
    }
  }

  @Override
  void kill(String host) {
    killThoseWith(folder.resolve(host, vm + ".own"));
  }

  @Override
  void endHosts() {
    killThoseWith(folder);
  }

  private static void killThoseWith(Path path) {
    ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains("-qmp unix:" + path))
        .forEach(qemu -> {
          qemu.destroyForcibly();
          qemu.onExit().join();
        });
  }

  @Test
  void aStartProgramThatOpensAnotherImageIsRefused() throws IOException {
    endTransfer();
    begin("a", "b", "store-b");
    Files.createDirectory(image("b", "raw").getParent());
    for (String format : FORMATS) {
      run("qemu-img create -q -f", format, image("b", format), "64M");
    }
    assertThatThrownBy(this::ready)
        .hasMessageContaining("must give QEMU " + folder.resolve("b/store", vm, "qcow2"));
  }

  /** The start program names the files, so a bare QEMU's disk cannot get another name. */
  @Test
  void anIdleSeedTellsOfAFileInItsWay() throws IOException {
    var _ = seed();
    Files.createDirectory(image("b", "raw").getParent());
    Files.createFile(image("b", "raw"));
    until(
        () -> leader.transfer("a", transfer.getId()),
        seed -> seed.getFailure().contains("already has a file") && seed.getDestinationFailed());
    endTransfer();
  }

  @Test
  void aFileInTheWayIsLeftAloneAndAnEndedTransferLeavesNothing() throws IOException {
    var _ = seed();
    Files.createDirectory(image("b", "raw").getParent());
    Files.writeString(image("b", "raw"), "somebody's");
    Attempt attempt = admit();
    AttemptReport refusal = awaitStep("b", attempt, Step.FAILED);
    assertThat(refusal.getFailure()).contains("already has a file " + image("b", "raw"));
    assertThat(refusal.getRefusedGuest()).isTrue();
    end(attempt, Outcome.ABORTED);
    leader.order(transfer.getId(), FAST, Order.newBuilder());
    until(
        () -> leader.transfer("a", transfer.getId()),
        seed -> seed.getFailure().contains("already has a file"));

    endTransfer();
    assertThat(image("b", "raw")).hasContent("somebody's");
    assertThat(seedFiles()).isEmpty();
    assertThat(human("a", "nbd_server_stop")).contains("not running");
    write("a");
    assertWhole("a");
  }
}
