package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import waves.site.Units;

/**
 * The disks that move, and every copy that no guest runs on.
 *
 * @param preparingSinceEpochMs null unless {@code prepare} is in force
 * @param vms those whose disks have yet to move
 * @param seeded those of them whose copies lack only late writes
 * @param bytes the data on those disks
 * @param leftBytes what their copies lack
 * @param bytesPerS what is leased to them, on the wire
 * @param forecastEpochMs when those that are being seeded will be, if any are
 * @param seeds what needs attention first. Status has only the first hundred
 * @param setAside status has only the first hundred
 * @param indexes null where no move could send references
 */
public record DiskStatus(
    @Nullable Long preparingSinceEpochMs,
    int vms,
    int seeded,
    int blocked,
    double bytes,
    double leftBytes,
    double bytesPerS,
    @Nullable Long forecastEpochMs,
    int setAsideCount,
    double setAsideBytes,
    List<SeedStatus> seeds,
    List<SetAsideImage> setAside,
    @Nullable Indexes indexes) {
  public static final DiskStatus NONE =
      new DiskStatus(null, 0, 0, 0, 0, 0, 0, null, 0, 0, List.of(), List.of(), null);

  /** How far one VM's disks have come, in the order in which they are listed. */
  public enum SeedState {
    BLOCKED,
    COPYING,
    /** The seed was given up, and a host has yet to clear it away. */
    CLEARING,
    @JsonEnumDefaultValue
    WAITING,
    SEEDED,
    MOVED
  }

  /**
   * The copies of one VM's disks.
   *
   * @param store the one that takes them, unless they are local
   * @param wireBytes what seeding has put on the wire, up to a minute ago
   * @param reason why it is blocked, or was given up
   */
  public record SeedStatus(
      String vm,
      SeedState state,
      String source,
      @Nullable String destination,
      @Nullable String store,
      long bytes,
      double leftBytes,
      double bytesPerS,
      double wireBytes,
      @Nullable String reason) {
    /** All but the VM's name, for people. */
    public String words() {
      String to =
          (destination == null ? "" : " to " + destination)
              + (store == null ? "" : " (store %s)".formatted(store));
      return "%s, %s from %s%s%s%s%s"
          .formatted(
              state.name().toLowerCase(Locale.ROOT),
              Units.size(bytes),
              source,
              to,
              leftBytes > 0 ? ", %s left".formatted(Units.size(leftBytes)) : "",
              bytesPerS > 0 ? " at %.2f Gbps".formatted(bytesPerS / Units.GBPS) : "",
              reason == null ? "" : ": " + reason);
    }
  }

  /**
   * An image that a move has left behind.
   *
   * @param deleting a command has said to delete it, and its host has yet to
   * @param kept it is an image or a definition that somebody may have used while its agent was
   *     away, so only a command that names its VM deletes it
   * @param heldBecause why its host did not delete it when last told to: a guest needs it, or
   *     nobody can tell yet
   */
  public record SetAsideImage(
      String vm,
      String host,
      String path,
      long bytes,
      boolean deleting,
      boolean kept,
      @Nullable String heldBecause) {}

  /**
   * The indexes by which memory is sent as references.
   *
   * @param vms those whose moves could use one
   * @param failed those whose last try failed. They are tried again, and can move without one
   * @param leftBytes what has yet to be read
   * @param onDiskBytes the memory that samples have found in the indexes
   * @param failures the first hundred
   */
  public record Indexes(
      int vms,
      int indexed,
      int failed,
      double leftBytes,
      double onDiskBytes,
      List<IndexStatus> failures) {
    public String words() {
      return "%,d of %,d VMs indexed%s%s; %s of their memory is on disk"
          .formatted(
              indexed,
              vms,
              failed > 0 ? ", %,d FAILED".formatted(failed) : "",
              leftBytes > 0 ? ", %s left to read".formatted(Units.size(leftBytes)) : "",
              Units.size(onDiskBytes));
    }
  }

  /**
   * The index of one VM's disks.
   *
   * @param onDisk the share of its memory that was found in it; null until there is one
   * @param failure why the last try failed
   */
  public record IndexStatus(
      String vm, double leftBytes, @Nullable Double onDisk, @Nullable String failure) {
    /** All but the VM's name, for people. */
    public String words() {
      if (onDisk != null) {
        return "made; %.0f%% of its memory can cross as references".formatted(100 * onDisk);
      }
      return failure != null
          ? "not made: " + failure
          : "not made yet; waves prepare has %s to read".formatted(Units.size(leftBytes));
    }
  }

  /** The counts, for people. */
  public String words() {
    return "%,d of %,d VMs seeded%s; %s left%s"
        .formatted(
            seeded,
            vms,
            blocked > 0 ? ", %,d BLOCKED".formatted(blocked) : "",
            Units.partOf(leftBytes, bytes),
            bytesPerS > 0 ? ", at %.1f Gbps".formatted(bytesPerS / Units.GBPS) : "");
  }
}
