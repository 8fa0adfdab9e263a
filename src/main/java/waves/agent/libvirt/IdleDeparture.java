package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.qemu.BlockJobs;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.FlashWatch;
import waves.agent.qemu.Idle;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RunState;

/**
 * Sends an {@link Idle} guest by monitor commands. libvirt's Perform would complete the migration,
 * and its job would hold back the owner's {@code virsh resume}. With no job, libvirt also never
 * resumes the guest by itself, whatever fails. Nor does it keep the owner's snapshots and block
 * jobs out, so the copy gives way to them.
 */
final class IdleDeparture extends Departure {
  private final QemuCommands qmp;
  private final OutgoingMigration copy;
  private final String digestAtStart;
  private volatile boolean stopping;

  IdleDeparture(Libvirt libvirt, Domain domain, long attempt, Attachment attachment)
      throws IOException {
    super(libvirt, domain, attempt, attachment);
    qmp = libvirt.monitor(domain);
    digestAtStart = liveDigest();
    Path socket = attachment.streamSocket();
    copy = OutgoingMigration.startIdle(qmp, socket, libvirt.usedMemoryBytes(domain));
    var _ = libvirt.connection.ended().thenRun(copy::close);
  }

  @Override
  OutgoingMigration copy() {
    return copy;
  }

  @Override
  void heard(String event) {
    if (event.equals(FlashWatch.EVENT)) {
      copy.flash.heard();
    } else if (event.equals("RESUME")) {
      copy.abandon(OutgoingMigration.RESUMED);
    } else if (event.equals(OutgoingMigration.JOB_EVENT)) {
      copy.yieldToJob();
    } else if (event.equals("RESET") || event.equals("POWERDOWN")) {
      copy.abandon("the guest was reset or told to shut down during its copy");
    }
  }

  @Override
  PreCopyProgress progress() throws IOException {
    if (!stopping) {
      offer.requireWanted();
    }
    return copy.progress();
  }

  @Override
  Instant stopAndFinish() throws IOException {
    stopping = true;
    copy.stop(() -> {
      requireSameDevices();
      notes.change(domain.name(), attempt, note -> note.at(DomainNote.Stage.STOPPED));
      DiskLatches latches = DiskLatches.close(qmp, latchImage, false);
      if (BlockJobs.obstacle(qmp).orElse(null) instanceof String why) {
        throw new IOException(domain.name() + " cannot move: " + why);
      }
      latches.deactivateDisks();
    });
    return Instant.now();
  }

  @Override
  boolean hasStopped() {
    return false;
  }

  /** Finish needs no cookie, and there has been no Perform to make one. */
  @Override
  byte[] cookie() {
    return new byte[0];
  }

  @Override
  void requireStoppedAsSent() throws IOException {
    if (!RunState.of(qmp).equals("finish-migrate") || !copy.isOpen()) {
      throw new IOException(domain.name() + " was changed or resumed during its copy");
    }
    requireSameDevices();
  }

  private void requireSameDevices() throws IOException {
    if (!liveDigest().equals(digestAtStart)) {
      throw new IOException("the devices of " + domain.name() + " were changed during its copy");
    }
  }

  @Override
  void interrupt() throws IOException {
    close();
    Polling.await(Libvirt.PATIENCE, domain.name(), "end its copy", copy::isOver);
    awaitHandover();
  }

  @Override
  void end() {
    copy.close();
  }
}
