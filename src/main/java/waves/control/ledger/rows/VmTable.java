package waves.control.ledger.rows;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * VMs in the order of their ids. They are kept in pages, which a copy shares until one changes. So
 * a copy, and the difference between two, cost a step for each page and not for each VM.
 */
public final class VmTable extends AbstractCollection<VmState> {
  private static final int PAGE_VMS = 512;
  private static final Comparator<VmState> BY_ID = Comparator.comparingLong(VmState::id);

  /** Hears of one VM's change. Either record is null if its table lacks the VM. */
  public interface Change {
    void of(@Nullable VmState old, @Nullable VmState next);
  }

  /** None is empty. */
  private final List<List<VmState>> pages = new ArrayList<>();

  /** The pages that no copy has. */
  private Set<List<VmState>> unshared = Sets.newIdentityHashSet();

  private int size;

  /** A table of these VMs, each of which has an id of its own. */
  public static VmTable of(Collection<VmState> vms) {
    var table = new VmTable();
    vms.stream().sorted(BY_ID).forEach(table::insert);
    return table;
  }

  /** It never changes, so any thread may read it. */
  public VmTable copy() {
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

  /** Adds a VM whose id the table lacks. That is the highest, unless a deletion is being undone. */
  public void insert(VmState vm) {
    boolean last = pages.isEmpty() || pages.getLast().getLast().id() < vm.id();
    if (last && (pages.isEmpty() || pages.getLast().size() >= PAGE_VMS)) {
      pages.add(List.of());
    }
    int place = last ? pages.size() - 1 : Math.max(0, pageOf(vm));
    List<VmState> page = writable(place);
    page.add(last ? page.size() : -1 - Collections.binarySearch(page, vm, BY_ID), vm);
    size++;
    if (page.size() > 2 * PAGE_VMS) {
      List<VmState> upper = page.subList(PAGE_VMS, page.size());
      pages.add(place + 1, new ArrayList<>(upper));
      upper.clear();
    }
  }

  /** It takes the place of the record with its id. */
  public void replace(VmState vm) {
    List<VmState> page = writable(pageOf(vm));
    page.set(Collections.binarySearch(page, vm, BY_ID), vm);
  }

  public void delete(VmState vm) {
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

  /** Tells of each VM whose record is not the one in the other table, in the order of their ids. */
  @SuppressWarnings("ReferenceEquality")
  public void changesFrom(VmTable other, Change change) {
    var old = new Cursor(other.pages);
    var next = new Cursor(pages);
    while (old.hasVm() || next.hasVm()) {
      if (!old.hasVm() || !next.hasVm()) {
        change.of(old.hasVm() ? old.take() : null, next.hasVm() ? next.take() : null);
      } else if (old.page() == next.page()) {
        old.skipPage();
        next.skipPage();
      } else if (old.vm() == next.vm()) {
        old.take();
        next.take();
      } else {
        int order = BY_ID.compare(old.vm(), next.vm());
        change.of(order <= 0 ? old.take() : null, order >= 0 ? next.take() : null);
      }
    }
  }

  /** A place among a table's VMs. */
  private static final class Cursor {
    private final List<List<VmState>> pages;
    private int page;
    private int place;

    Cursor(List<List<VmState>> pages) {
      this.pages = pages;
    }

    boolean hasVm() {
      return page < pages.size();
    }

    List<VmState> page() {
      return pages.get(page);
    }

    VmState vm() {
      return page().get(place);
    }

    VmState take() {
      VmState vm = vm();
      if (++place == page().size()) {
        skipPage();
      }
      return vm;
    }

    void skipPage() {
      page++;
      place = 0;
    }
  }
}
