package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import waves.control.proto.Booking;

/**
 * Nova's record of one move of a server, of any kind.
 *
 * @param destination empty until Nova's scheduler has agreed to one
 * @param user who asked for it, or empty before compute API 2.80
 */
record NovaMigration(
    long id,
    String uuid,
    String type,
    String status,
    String source,
    String destination,
    String user,
    Instant created) {
  /** Stands for the record of a server that has none. */
  static final NovaMigration NONE = new NovaMigration(0, "", "", "none", "", "", "", Instant.EPOCH);

  private static final Set<String> AT_SOURCE =
      Set.of("queued", "preparing", "running", "migrating", "post-migrating");

  /** The driver confirms a cold migration of waves at once, so only others' reach these. */
  private static final Set<String> LEFT_TO_OWNER =
      Set.of("finished", "confirming", "reverting", "reverted");

  /** A server's records, the newest first. The last is {@link #NONE}. */
  static List<NovaMigration> of(CloudClient cloud, String server) throws IOException {
    JsonNode list =
        cloud
            .get(NOVA, "/os-migrations?instance_uuid=" + CloudClient.escape(server))
            .path("migrations");
    return Stream.concat(list.valueStream().map(NovaMigration::of), Stream.of(NONE))
        .sorted(Comparator.comparingLong(NovaMigration::id).reversed())
        .toList();
  }

  /** All that have left that host, or tried to. */
  static List<NovaMigration> from(CloudClient cloud, String host) throws IOException {
    return cloud
        .list("/os-migrations?source_compute=" + CloudClient.escape(host), "migrations")
        .stream()
        .map(NovaMigration::of)
        .toList();
  }

  private static NovaMigration of(JsonNode json) {
    return new NovaMigration(
        json.path("id").asLong(),
        json.path("uuid").asText(""),
        json.path("migration_type").asText(),
        json.path("status").asText(),
        json.path("source_compute").asText(""),
        json.path("dest_compute").asText(""),
        json.path("user_id").asText(""),
        Instant.parse(json.path("created_at").asText().replaceFirst("Z?$", "Z")));
  }

  boolean live() {
    return type.equals("live-migration");
  }

  /** Whether it goes, or may yet go, the booking's way. Somebody else's may too. */
  boolean hasRouteOf(Booking booking) {
    return (live() || (type.equals("migration") && !LEFT_TO_OWNER.contains(status)))
        && source.equals(booking.getSource())
        && (destination.isEmpty() || destination.equals(booking.getDestination()));
  }

  /** Whether the source's nova-compute has it in hand. */
  boolean isAtSource() {
    return AT_SOURCE.contains(status);
  }

  /**
   * A cold migration reads its source's disks, and its revert boots the guest there again. Nova
   * calls it reverted before that.
   */
  boolean needsItsSource() {
    return !live() && !Set.of("confirmed", "cancelled", "error", "failed").contains(status);
  }

  boolean isOpen() {
    return isAtSource() || isBeingScheduled();
  }

  /** Whether it has yet to reach its source. */
  boolean isBeingScheduled() {
    return status.equals("accepted") || status.equals("pre-migrating");
  }
}
