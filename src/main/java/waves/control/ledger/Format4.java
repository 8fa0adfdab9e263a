package waves.control.ledger;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import waves.control.proto.HostSetAside;
import waves.control.proto.SetAside;

/**
 * The rules of log format 4 that format 5 has replaced. Only the replay of old entries uses them,
 * and they must never change.
 */
public final class Format4 {
  public static final int VERSION = 4;

  private Format4() {}

  static HostSetAside markedByNumber(HostSetAside host, Set<SetAside> images) {
    Set<Long> attempts = new TreeSet<>(host.getDeletingList());
    images.forEach(image -> attempts.add(image.getAttempt()));
    return host.toBuilder().clearDeleting().addAllDeleting(attempts).build();
  }

  static List<Long> numbersStillMarked(HostSetAside before, List<SetAside> images) {
    return images.stream()
        .map(SetAside::getAttempt)
        .filter(before.getDeletingList()::contains)
        .distinct()
        .toList();
  }
}
