package waves.released.format5;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * VMs in the order of their ids. They are kept in pages, which a copy shares until one changes. So
 * a copy, and the difference between two, cost a step for each page and not for each VM.
 */
public final class VmTable extends AbstractCollection<VmState> {
  private static final int PAGE_VMS = 512;
  private static final Comparator<VmState> BY_ID = Comparator.comparingLong(VmState::id);

  /** None is empty. */
  private final List<List<VmState>> pages = new ArrayList<>();

  /** The pages that no copy has. */
  private Set<List<VmState>> unshared = Sets.newIdentityHashSet();

  private int size;

  /** It never changes, so any thread may read it. */
  VmTable copy() {
    var copy = new VmTable();
    copy.pages.addAll(pages);
    copy.size = size;
    unshared = Sets.newIdentityHashSet();
    return copy;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<VmState> iterator() {
    return Iterators.unmodifiableIterator(Iterables.concat(pages).iterator());
  }

  /** The VM must have the highest id. */
  void append(VmState vm) {
    if (pages.isEmpty() || pages.getLast().size() >= PAGE_VMS) {
      pages.add(List.of());
    }
    writable(pages.size() - 1).add(vm);
    size++;
  }

  /** It takes the place of the record with its id. */
  void replace(VmState vm) {
    List<VmState> page = writable(pageOf(vm));
    page.set(Collections.binarySearch(page, vm, BY_ID), vm);
  }

  void delete(VmState vm) {
    int place = pageOf(vm);
    List<VmState> page = writable(place);
    page.remove(Collections.binarySearch(page, vm, BY_ID));
    size--;
    if (page.isEmpty()) {
      pages.remove(place);
    } else if (place > 0 && pages.get(place - 1).size() + page.size() <= PAGE_VMS) {
      page.addAll(0, pages.remove(place - 1));
    }
  }

  private int pageOf(VmState vm) {
    int found = Collections.binarySearch(Lists.transform(pages, List::getFirst), vm, BY_ID);
    return found >= 0 ? found : -found - 2;
  }

  private List<VmState> writable(int place) {
    if (!unshared.contains(pages.get(place))) {
      pages.set(place, new ArrayList<>(pages.get(place)));
      unshared.add(pages.get(place));
    }
    return pages.get(place);
  }
}
