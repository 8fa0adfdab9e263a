package waves.agent.storage;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What one host knows of the storage behind a {@link Disk}. Two hosts have the same volume if they
 * share an id and differ in no mark.
 *
 * @param disk the name by which this host reached it
 * @param description for people, as in "on nfs4 filer:/vms"
 * @param ids names that lead to this storage and to no other, from whichever host
 * @param exports the ids that other hosts would have for it, if this host serves it to them
 * @param marks properties that one volume cannot have two values of, such as its WWID
 */
public record Volume(
    Disk disk,
    String description,
    SortedSet<String> ids,
    SortedSet<String> exports,
    SortedMap<String, String> marks) {
  static final String WWID = "WWID";
  static final String INODE = "inode";
  static final String CONTENT = "content";

  /** How the description begins of a file on no kind of storage that is known to be shared. */
  static final String LOCAL = "on that host's own storage";

  Volume(
      Disk disk,
      String description,
      Set<String> ids,
      Set<String> exports,
      Map<String, String> marks) {
    this(disk, description, new TreeSet<>(ids), new TreeSet<>(exports), new TreeMap<>(marks));
  }

  /** One that no other host can be shown to have. */
  public static Volume unknown(Disk disk, String description) {
    return new Volume(disk, description, Set.of(), Set.of(), Map.of());
  }

  /** A mark of which the two have different values, if there is one. */
  Optional<String> differingMark(Volume other) {
    return marks.keySet().stream()
        .filter(mark -> other.marks.containsKey(mark))
        .filter(mark -> !Objects.equals(other.marks.get(mark), marks.get(mark)))
        .findFirst();
  }

  /** Exports alone prove nothing, since many hosts have an address such as 192.168.122.1. */
  boolean sharesAnIdWith(Volume other) {
    return !Collections.disjoint(ids, other.ids)
        || !Collections.disjoint(ids, other.exports)
        || !Collections.disjoint(exports, other.ids);
  }
}
