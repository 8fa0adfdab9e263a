package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.qemu.Idle;

/** Paused and sleeping guests under bare QEMU, with a qcow2 disk that both hosts share. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class QemuIdleGuestsIT extends OrdinaryQemus implements IdleGuestsContract {
  private static final String PC = "[machine]\ntype = \"pc\"\n";

  @Test
  void aGuestThatAnotherToolHasSentAwayIsNoPausedGuest() throws IOException {
    var _ = idleGuest(Idle.PAUSED);
    monitor("migrate", Map.of("uri", "file:" + root.resolve("by-hand")));
    await().atMost(PATIENCE).until(() -> runState("a").equals("postmigrate"));
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    monitor("cont", Map.of());
    monitor("stop", Map.of());
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);

    Files.writeString(
        root.resolve("b.late"),
        "-incoming file:" + root.resolve("by-hand"),
        StandardOpenOption.APPEND);
    launch("b", VM, 64 * MIB);
    await().atMost(PATIENCE).ignoreExceptions().until(() -> runState("b").equals("paused"));
    assertThat(states(destination)).containsExactly(Guest.State.STOPPED);
  }

  @Test
  void aPausedGuestThatCouldNotBeFencedIsRefusedWithTheReason() throws IOException {
    Files.write(root.resolve("cd"), new byte[4096]);
    Files.writeString(root.resolve("a.late"), "-cdrom " + root.resolve("cd"));
    boot(PC, 64 * MIB);
    monitor("stop", Map.of());
    assertThat(source.guests().getFirst().obstacle())
        .startsWith("it is paused and all its disks are read-only");
  }

  @Test
  void aSnapshotThatIsTriedBeforeTheFinalCopyCannotLeaveTheGuestUnresumable() throws IOException {
    String vm = idleGuest(Idle.PAUSED);
    sendMemory(vm, 1, Side.FIRST, Side.SECOND);
    await().atMost(PATIENCE).until(() -> runState("a").equals("finish-migrate"));
    monitor("human-monitor-command", Map.of("command-line", "savevm mine"));
    assertThatIOException()
        .isThrownBy(() -> sendRest(vm, 1, Side.FIRST, Side.SECOND))
        .withMessageContaining("a snapshot was tried");
    abort(vm, 1);
    moveIdle(vm, 2, Side.FIRST, Side.SECOND);
    resumeAsOwner(Side.SECOND);
    assertThat(runState("b")).isEqualTo("running");
  }

  @Override
  public String idleGuest(Idle idle) throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    for (String host : new String[] {"a", "b"}) {
      Files.writeString(
          root.resolve(host + ".late"), "-drive if=virtio,file=%s/disk ".formatted(root));
    }
    boot(PC, 64 * MIB);
    if (idle == Idle.PAUSED) {
      pauseAsOwner(Side.FIRST);
    }
    // The chipset's sleep register is there once the firmware has run.
    while (runState("a").equals("running")) {
      monitor("human-monitor-command", Map.of("command-line", "o /h 0x604 0x2400"));
    }
    return VM;
  }

  @Override
  public Hypervisor agent(Side side) {
    return side == Side.FIRST ? source : destination;
  }

  @Override
  public void replaceFirstAgent() throws IOException {
    source.close();
    source = reattach("a");
  }

  @Override
  public String runState(Side side) throws IOException {
    return runState(host(side));
  }

  @Override
  public void resumeAsOwner(Side side) throws IOException {
    monitor(host(side), "cont", Map.of());
  }

  @Override
  public void pauseAsOwner(Side side) throws IOException {
    monitor(host(side), "stop", Map.of());
  }

  private static String host(Side side) {
    return side == Side.FIRST ? "a" : "b";
  }
}
