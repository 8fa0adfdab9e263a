package waves.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import waves.audit.evidence.Event;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.Transfer;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The disk images of a modelled hall: where each is, and what has become of it. Each VM of which
 * the site says something has one disk. It fences nothing, and records all that it is told to do.
 */
public final class DiskImages {
  public static final String DISK = "vda";

  /** Stands for the space of a folder of which the site says nothing. */
  private static final long BOUNDLESS_BYTES = 1L << 60;

  private static final class Image {
    final Vm vm;
    final long transfer;
    final String host;
    final String store;
    Event.ImageState state = Event.ImageState.PARTIAL;
    boolean wasUsed;
    long setAsideBy;

    Image(Vm vm, long transfer, String host, String store) {
      this.vm = vm;
      this.transfer = transfer;
      this.host = host;
      this.store = store;
    }
  }

  private final Site site;
  private final DoubleSupplier clock;
  private final Consumer<Event> recorder;
  private final Map<String, Image> inUse = new HashMap<>();
  private final Map<Long, Image> copies = new HashMap<>();
  private final ListMultimap<String, Image> byHost = ArrayListMultimap.create();

  /** By transfer, the image that it copies. */
  private final Map<Long, Image> originals = new HashMap<>();

  public DiskImages(Site site, DoubleSupplier clock, Consumer<Event> recorder) {
    this.site = site;
    this.clock = clock;
    this.recorder = recorder;
    site.vms().stream()
        .filter(vm -> vm.disks().bytes() > 0)
        .forEach(vm -> {
          var image = new Image(vm, 0, vm.host(), vm.store());
          image.wasUsed = true;
          inUse.put(vm.name(), image);
          byHost.put(vm.host(), image);
        });
  }

  /** The disks of a guest on this host, as its listing has them. */
  public synchronized List<GuestDisk> of(String vm, String host) {
    return inUse.get(vm) instanceof Image image
            && (image.host.equals(host) || !image.store.isEmpty())
        ? List.of(
            GuestDisk.newBuilder()
                .setName(DISK)
                .setFormat("raw")
                .setPathInFolder(vm)
                .setSizeBytes(image.vm.disks().bytes())
                .setDataBytes(image.vm.disks().bytes())
                .setStore(image.store)
                .build())
        : List.of();
  }

  /** The store of the disk that the guest runs on, or empty. */
  public synchronized String storeOf(String vm) {
    return inUse.get(vm) instanceof Image image ? image.store : "";
  }

  /** The host's folders and its set-aside images. A hall without disks has no folders. */
  public synchronized Listing facts(Host host) {
    Listing.Builder facts = Listing.newBuilder();
    if (inUse.isEmpty()) {
      return facts.build();
    }
    long sizeBytes = requireNonNullElse(host.disks().bytes(), BOUNDLESS_BYTES);
    long freeBytes = sizeBytes;
    for (Image image : byHost.get(host.name())) {
      long bytes = image.vm.disks().bytes();
      freeBytes -= image.store.isEmpty() ? bytes : 0;
      if (image.state == Event.ImageState.SET_ASIDE) {
        facts
            .addSetAsideBuilder()
            .setVm(image.vm.name())
            .setAttempt(image.setAsideBy)
            .setBytes(bytes)
            .setStore(image.store)
            .setPath("%s.%d".formatted(image.vm.name(), image.setAsideBy));
      }
    }
    facts.addDiskFoldersBuilder().setSizeBytes(sizeBytes).setFreeBytes(freeBytes);
    site.stores()
        .forEach(store ->
            facts
                .addDiskFoldersBuilder()
                .setStore(store.name())
                .setSizeBytes(BOUNDLESS_BYTES)
                .setFreeBytes(BOUNDLESS_BYTES));
    return facts.build();
  }

  /** Whoever boots a guest on another host has put its local disk there. */
  synchronized void booted(String vm, String host) {
    if (inUse.get(vm) instanceof Image image && image.store.isEmpty() && !image.host.equals(host)) {
      var restored = new Image(image.vm, 0, host, "");
      restored.wasUsed = true;
      inUse.put(vm, restored);
      byHost.put(host, restored);
    }
  }

  /** The transfer's source has begun to send. */
  public synchronized void track(Transfer transfer) {
    originals.computeIfAbsent(transfer.getId(), _ -> inUse.get(transfer.getVm()));
  }

  /** The transfer's copy has come so far. The first call makes it. */
  public synchronized void reached(Transfer transfer, Event.ImageState state) {
    Image copy = copies.get(transfer.getId());
    if (copy == null) {
      Image original = requireNonNull(inUse.get(transfer.getVm()));
      copy =
          new Image(
              original.vm,
              transfer.getId(),
              transfer.getDestination(),
              transfer.getDisks(0).getStore());
      track(transfer);
      copies.put(transfer.getId(), copy);
      byHost.put(copy.host, copy);
      change(copy, state);
    } else if (copy.state != Event.ImageState.DELETED
        && (state == Event.ImageState.FLUSHED
            || (copy.state == Event.ImageState.PARTIAL && state != copy.state))) {
      change(copy, state);
    }
  }

  /** The guest is resumed on this host, as one end of an attempt that carried this transfer. */
  public synchronized void runs(Transfer transfer, String host) {
    if ((host.equals(transfer.getSource()) ? originals : copies).get(transfer.getId())
        instanceof Image image) {
      image.wasUsed = true;
      inUse.put(transfer.getVm(), image);
    }
  }

  /** The source of a move that has landed keeps its image. */
  public synchronized void setAside(Transfer transfer, long attempt) {
    if (originals.get(transfer.getId()) instanceof Image image && image.setAsideBy == 0) {
      setAside(image, attempt);
    }
  }

  private void setAside(Image image, long attempt) {
    image.setAsideBy = attempt;
    change(image, Event.ImageState.SET_ASIDE);
  }

  /** The destination clears up. It deletes only a copy on which no guest has run. */
  public synchronized void end(long transfer, String host) {
    if (copies.get(transfer) instanceof Image copy
        && byHost.containsEntry(host, copy)
        && copy.setAsideBy == 0) {
      if (!copy.wasUsed) {
        change(copy, Event.ImageState.DELETED);
      } else if (Objects.equals(originals.get(transfer), inUse.get(copy.vm.name()))) {
        setAside(copy, transfer);
      }
    }
  }

  public synchronized void delete(String host, DeleteDisks order) {
    for (Image image : List.copyOf(byHost.get(host))) {
      if (image.state == Event.ImageState.SET_ASIDE
          && image.vm.name().equals(order.getVm())
          && image.setAsideBy == order.getAttempt()) {
        change(image, Event.ImageState.DELETED);
      }
    }
  }

  private void change(Image image, Event.ImageState state) {
    image.state = state;
    if (state == Event.ImageState.DELETED) {
      byHost.remove(image.host, image);
    }
    recorder.accept(
        new Event.Image(
            clock.getAsDouble(), image.vm.name(), image.host, image.store, image.transfer, state));
  }
}
