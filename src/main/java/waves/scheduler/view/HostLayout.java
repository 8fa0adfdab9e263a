package waves.scheduler.view;

import java.util.List;
import waves.site.Host;

/** Says when what was kept by place for one inventory's hosts serves for the next one's. */
final class HostLayout {
  private HostLayout() {}

  /** Whether they list the same hosts in the same order, each in the same hall and rack. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(List<Host> one, List<Host> other) {
    if (one == other) {
      return true;
    } else if (one.size() != other.size()) {
      return false;
    }
    for (int i = 0; i < one.size(); i++) {
      Host a = one.get(i);
      Host b = other.get(i);
      if (a != b
          && !(a.name().equals(b.name())
              && a.hall().equals(b.hall())
              && a.rack().equals(b.rack()))) {
        return false;
      }
    }
    return true;
  }
}
