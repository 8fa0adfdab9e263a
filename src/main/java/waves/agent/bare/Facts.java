package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.agent.bare.QemuNote.Phase;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Guest.State;
import waves.agent.qemu.BlockJobs;
import waves.agent.qemu.DiskRisks;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.Idle;
import waves.agent.qemu.MemoryRisks;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.RunState;
import waves.agent.qemu.TpmStates;
import waves.agent.storage.Machine;

/** What a QEMU says of its guest. */
final class Facts {
  private static final int MOST_REASONS = 3;

  private Facts() {}

  static Guest describe(
      String vm,
      Qmp qmp,
      QemuCustody custody,
      DiskRisks risks,
      EmulatedGuests emulated,
      QemuCommands wary)
      throws IOException {
    Idle idle = custody.idleness();
    State state =
        idle == null
            ? state(qmp, custody.note().phase())
            : idle == Idle.PAUSED ? State.PAUSED : State.RUNNING;
    JsonNode memory = qmp.call("query-memory-size-summary");
    return new Guest(
        vm,
        state,
        memoryBytes(memory),
        memory.path("plugged-memory").asLong(),
        state.isInService() ? vcpus(qmp) : 0,
        obstacle(qmp, idle, risks, emulated, wary),
        uuid(qmp));
  }

  /** A QEMU that was given none answers with zeros. */
  private static String uuid(Qmp qmp) throws IOException {
    return qmp.call("query-uuid").path("UUID").asText().replaceFirst("^[-0]+$", "");
  }

  /** All that QEMU can tell beforehand against a live move, or nothing. */
  private static String obstacle(
      Qmp qmp, @Nullable Idle idle, DiskRisks risks, EmulatedGuests emulated, QemuCommands wary)
      throws IOException {
    List<String> reasons = new ArrayList<>();
    qmp.objection().ifPresent(why -> reasons.add("it is under " + why));
    (idle == null ? RunState.obstacle(qmp) : idle.obstacle(wary)).ifPresent(reasons::add);
    BlockJobs.obstacle(qmp).ifPresent(reasons::add);
    if (reasons.isEmpty()) {
      MemoryRisks.obstacle(qmp, _ -> false).ifPresent(reasons::add);
      TpmStates.obstacle(qmp).ifPresent(reasons::add);
      risks.obstacle(wary).ifPresent(reasons::add);
      emulated.obstacle(qmp).ifPresent(reasons::add);
    }
    for (JsonNode reason : qmp.call("query-migrate").path("blocked-reasons")) {
      reasons.add("QEMU says \"%s\"".formatted(reason.asText()));
    }
    return reasons.stream().limit(MOST_REASONS).collect(Collectors.joining("; "));
  }

  /** The first vCPU's thread lasts as long as its QEMU, and no other has that id in this boot. */
  static long processHash(Qmp qmp) throws IOException {
    long thread = qmp.call("query-cpus-fast").path(0).path("thread-id").asLong();
    return Hashing.farmHashFingerprint64().hashUnencodedChars(Machine.bootId() + thread).asLong();
  }

  /** QMP lists the addresses of virtio cards alone, and changes their state as it does. */
  static List<String> addresses(Qmp qmp) throws IOException {
    return QemuNetworkCards.macs(qmp.human("info network"));
  }

  private static State state(Qmp qmp, Phase phase) throws IOException {
    return switch (RunState.of(qmp)) {
      case "running", "suspended" -> State.RUNNING;
      case "inmigrate" -> State.RECEIVING;
      case "paused" -> {
        // Only a source reports on the memory that it sent.
        JsonNode migration = qmp.call("query-migrate");
        yield migration.path("status").asText().equals("completed")
                && !migration.has("ram")
                && Set.of(Phase.RECEIVING, Phase.RESUMING).contains(phase)
            ? State.RECEIVED
            : State.STOPPED;
      }
      default -> State.STOPPED;
    };
  }

  private static int vcpus(Qmp qmp) throws IOException {
    return qmp.call("query-cpus-fast").size();
  }

  static long memoryBytes(QemuCommands qmp) throws IOException {
    return memoryBytes(qmp.call("query-memory-size-summary"));
  }

  private static long memoryBytes(JsonNode memory) {
    return memory.path("base-memory").asLong() + memory.path("plugged-memory").asLong();
  }
}
