package waves.agent.bare;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.Disks;
import waves.agent.qemu.Idle;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RunState;
import waves.site.Json;

/**
 * What the latest attempt has done to a QEMU. It is kept in an object inside that process, so it
 * outlives every agent, and no other process of the same name or id can have it.
 *
 * @param sent tells the attempt's finished migration from any later one, once it has been seen
 * @param settings the migration settings to put back after a sending
 * @param disks a source's, from before its sending
 * @param idle why the guest was not executing when the attempt began, until it is its owner's again
 * @param leftover the attempt has ended and left this copy stopped, and nobody has resumed it since
 */
record QemuNote(
    long attempt,
    Phase phase,
    String sent,
    @Nullable QemuMigrationSettings settings,
    @Nullable DiskLayout disks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Idle idle,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean leftover) {
  private static final String ID = "waves-attempt";
  private static final String PATH = "/objects/" + ID;

  /** An {@code authz-simple} object does nothing unless it is used, and holds any text. */
  private static final String PROPERTY = "identity";

  /** Stands for whichever attempt an agent that kept no notes was serving. */
  private static final long ANY = -1;

  enum Phase {
    SENDING,
    /** Noted just before the stop. */
    STOPPED,
    /** Stopped again at its source, since it ran when it should not have. */
    HELD,
    /** Paused in or after a sending by an agent that kept no notes, so perhaps by another. */
    PAUSED_BY_SOMEONE,
    /** It has run at its source since the stop. */
    KEPT,
    /** It has never been told to run. */
    RECEIVING,
    /** It has been told to run, or is about to be, and should be if it is paused. */
    RESUMING,
    /** It has run at its destination. */
    ARRIVED,
    SETTLED;

    boolean isAtSource() {
      return compareTo(KEPT) <= 0;
    }

    /** Whether the attempt keeps the copy stopped. */
    boolean holds() {
      return this != SENDING && this != KEPT && this != ARRIVED && this != SETTLED;
    }
  }

  static QemuNote of(long attempt, Phase phase, @Nullable Idle idle) {
    return new QemuNote(attempt, phase, "", null, null, idle, false);
  }

  QemuNote in(Phase next) {
    return next == Phase.SETTLED
        ? new QemuNote(attempt, next, sent, null, null, null, phase.holds())
        : new QemuNote(attempt, next, sent, settings, disks, idle, false);
  }

  QemuNote keptAs(@Nullable Idle found) {
    return new QemuNote(attempt, phase, sent, settings, disks, found, leftover);
  }

  /** The guest is its owner's again, in this phase. */
  QemuNote releasedIn(Phase next) {
    return new QemuNote(attempt, next, sent, settings, disks, null, false);
  }

  /**
   * Whether a migration may have left this paused QEMU behind, so that the guest has run elsewhere
   * since. A guest that another tool brought here shows by its disks that it has run here.
   */
  boolean mayBeOldCopy(QemuCommands qmp) throws IOException {
    JsonNode migration = qmp.call("query-migrate");
    if (leftover || phase.holds() || Idle.hasGivenUpDisks(qmp)) {
      return true;
    } else if (!migration.path("status").asText().equals("completed")) {
      return false;
    }
    return migration.has("ram")
        ? !sent.equals(figures(migration))
        : attempt == ANY && !Disks.anyIsTaken(qmp);
  }

  boolean isOf(long other) {
    return phase != Phase.SETTLED && (attempt == other || attempt == ANY);
  }

  /** Whether it has run here after a move that is not known. */
  boolean arrivedUnnoted() {
    return attempt == ANY && phase == Phase.ARRIVED;
  }

  /** A QEMU that no attempt has touched gets a settled one. */
  static QemuNote read(QemuCommands qmp) throws IOException {
    String text;
    try {
      text = qmp.call("qom-get", Map.of("path", PATH, "property", PROPERTY)).asText();
    } catch (QemuCommands.Refusal none) {
      return of(ANY, phaseWithoutNote(qmp), null);
    }
    return Json.MAPPER.readValue(text, QemuNote.class);
  }

  /** Earlier releases left only their capabilities, which a guest that was booted since lacks. */
  private static Phase phaseWithoutNote(QemuCommands qmp) throws IOException {
    List<String> capabilities = new ArrayList<>(Capabilities.on(qmp));
    capabilities.remove(Multifd.CAPABILITY);
    String runState = RunState.of(qmp);
    if (capabilities.contains(OutgoingMigration.SWITCHOVER_ACK)) {
      return switch (runState) {
        case "postmigrate", "finish-migrate" -> Phase.STOPPED;
        case "paused" -> Phase.PAUSED_BY_SOMEONE;
        default -> Phase.SENDING;
      };
    } else if (!capabilities.equals(IncomingMigration.CAPABILITIES)) {
      return Phase.SETTLED;
    } else if (runState.equals("inmigrate")) {
      return Phase.RECEIVING;
    } else if (runState.equals("paused")) {
      return Disks.anyIsTaken(qmp) ? Phase.SETTLED : Phase.RESUMING;
    }
    return Phase.ARRIVED;
  }

  void write(QemuCommands qmp) throws IOException {
    String text = Json.MAPPER.writeValueAsString(this);
    try {
      qmp.call("qom-set", Map.of("path", PATH, "property", PROPERTY, "value", text));
    } catch (QemuCommands.Refusal none) {
      qmp.call("object-add", Map.of("qom-type", "authz-simple", "id", ID, PROPERTY, text));
    }
  }

  /** Whether anything but the attempt has migrated the guest away since, or is doing so. */
  boolean isOvertaken(QemuCommands qmp, JsonNode migration) throws IOException {
    boolean leaving = !RunState.isOver(migration) && !RunState.of(qmp).equals("inmigrate");
    if (!leaving && figures(migration).isEmpty()) {
      return false;
    } else if (!phase.isAtSource() || !Capabilities.isOn(qmp, OutgoingMigration.SWITCHOVER_ACK)) {
      return true;
    } else if (leaving) {
      return phase == Phase.KEPT || !sent.isEmpty();
    }
    return phase == Phase.SENDING || !(sent.isEmpty() || sent.equals(figures(migration)));
  }

  /** With the figures of the attempt's migration, if that has just been seen finished. */
  QemuNote after(JsonNode migration) {
    return phase == Phase.STOPPED && sent.isEmpty()
        ? new QemuNote(attempt, phase, figures(migration), settings, disks, idle, leftover)
        : this;
  }

  /** Only a source reports on the memory that it sent. */
  private static String figures(JsonNode migration) {
    return migration.path("status").asText().equals("completed") && migration.has("ram")
        ? "%s bytes in %s ms"
            .formatted(migration.at("/ram/transferred"), migration.path("total-time"))
        : "";
  }
}
