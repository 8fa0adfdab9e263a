package waves.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import waves.audit.evidence.Event;
import waves.control.proto.DeleteDisks;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.Transfer;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;

/**
 * The disk images of a modelled hall: where each is, and what has become of it. Each VM of which
 * the site says something has one disk, and may be given more. It fences nothing, and records all
 * that it is told to do.
 */
public final class DiskImages {
  public static final String DISK = "vda";

  /** Stands for the space of a folder of which the site says nothing. */
  private static final long BOUNDLESS_BYTES = 1L << 60;

  /** One of a guest's disks, named as in the evidence. */
  private record Disk(String vm, String name, long bytes) {
    String device() {
      return name.isEmpty() ? DISK : name;
    }
  }

  private static final class Image {
    final Disk disk;
    final long transfer;
    final String host;
    final String store;
    Event.ImageState state = Event.ImageState.PARTIAL;
    boolean wasUsed;
    long setAsideBy;

    Image(Disk disk, long transfer, String host, String store) {
      this.disk = disk;
      this.transfer = transfer;
      this.host = host;
      this.store = store;
    }
  }

  private final Site site;
  private final DoubleSupplier clock;
  private final Consumer<Event> recorder;

  /** By VM and device. */
  private final Table<String, String, Image> inUse = HashBasedTable.create();

  /** By transfer and device. */
  private final Table<Long, String, Image> copies = HashBasedTable.create();

  /** The same, for the images that are copied. */
  private final Table<Long, String, Image> originals = HashBasedTable.create();

  private final ListMultimap<String, Image> byHost = ArrayListMultimap.create();

  public DiskImages(Site site, DoubleSupplier clock, Consumer<Event> recorder) {
    this.site = site;
    this.clock = clock;
    this.recorder = recorder;
    site.vms().stream()
        .filter(vm -> vm.disks().bytes() > 0)
        .forEach(vm -> put(new Disk(vm.name(), "", vm.disks().bytes()), vm.host(), vm.store()));
  }

  /** Gives a guest that has yet to move one more disk, of which no files know. */
  synchronized void attach(Vm vm, String device, String store, long bytes) {
    put(new Disk(vm.name(), device, bytes), vm.host(), store);
    recorder.accept(new Event.Attached(clock.getAsDouble(), vm.name(), device, store, bytes));
  }

  private void put(Disk disk, String host, String store) {
    var image = new Image(disk, 0, host, store);
    byHost.put(host, image);
    use(image);
  }

  private void use(Image image) {
    image.wasUsed = true;
    inUse.put(image.disk.vm, image.disk.device(), image);
  }

  /** The disks of a guest on this host, as its listing has them. */
  public synchronized List<GuestDisk> of(String vm, String host) {
    return inUse.row(vm).values().stream()
        .filter(image -> image.host.equals(host) || !image.store.isEmpty())
        .map(image ->
            GuestDisk.newBuilder()
                .setName(image.disk.device())
                .setFormat("raw")
                .setPathInFolder(vm + image.disk.name)
                .setSizeBytes(image.disk.bytes)
                .setDataBytes(image.disk.bytes)
                .setStore(image.store)
                .build())
        .toList();
  }

  /** By store, how fast the guest writes. The model puts all its writes on its first disk. */
  public synchronized Map<String, Double> writeRates(String vm, World world) {
    Map<String, Double> rates = new HashMap<>();
    inUse
        .row(vm)
        .forEach((device, image) ->
            rates.merge(
                image.store,
                device.equals(DISK) ? world.disk(vm).writes().totalBytesPerS() : 0,
                Double::sum));
    return rates;
  }

  /** The store of the guest's first disk, or empty. */
  public synchronized String storeOf(String vm) {
    return inUse.get(vm, DISK) instanceof Image image ? image.store : "";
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
      long bytes = image.disk.bytes;
      freeBytes -= image.store.isEmpty() ? bytes : 0;
      if (image.state == Event.ImageState.SET_ASIDE) {
        facts
            .addSetAsideBuilder()
            .setVm(image.disk.vm)
            .setAttempt(image.setAsideBy)
            .setBytes(bytes)
            .setStore(image.store)
            .setPath("%s%s.%d".formatted(image.disk.vm, image.disk.name, image.setAsideBy));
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

  /** Whoever boots a guest on another host has put its local disks there. */
  synchronized void booted(String vm, String host) {
    for (Image image : List.copyOf(inUse.row(vm).values())) {
      if (image.store.isEmpty() && !image.host.equals(host)) {
        put(image.disk, host, "");
      }
    }
  }

  /** The transfer's source has begun to send. */
  public synchronized void track(Transfer transfer) {
    for (DiskCopy disk : transfer.getDisksList()) {
      originals
          .row(transfer.getId())
          .computeIfAbsent(disk.getName(), device -> inUse.get(transfer.getVm(), device));
    }
  }

  /** The transfer's copies have come so far. The first call makes them. */
  public synchronized void reached(Transfer transfer, Event.ImageState state) {
    for (DiskCopy disk : transfer.getDisksList()) {
      Image copy = copies.get(transfer.getId(), disk.getName());
      if (copy == null) {
        Image original = requireNonNull(inUse.get(transfer.getVm(), disk.getName()));
        copy =
            new Image(original.disk, transfer.getId(), transfer.getDestination(), disk.getStore());
        track(transfer);
        copies.put(transfer.getId(), disk.getName(), copy);
        byHost.put(copy.host, copy);
        change(copy, state);
      } else if (copy.state != Event.ImageState.DELETED
          && (state == Event.ImageState.FLUSHED
              || (copy.state == Event.ImageState.PARTIAL && state != copy.state))) {
        change(copy, state);
      }
    }
  }

  /** The guest is resumed on this host, as one end of an attempt that carried this transfer. */
  public synchronized void runs(Transfer transfer, String host) {
    (host.equals(transfer.getSource()) ? originals : copies)
        .row(transfer.getId())
        .values()
        .forEach(this::use);
  }

  /** The source of a move that has landed keeps its images. */
  public synchronized void setAside(Transfer transfer, long attempt) {
    originals.row(transfer.getId()).values().stream()
        .filter(image -> image.setAsideBy == 0)
        .forEach(image -> setAside(image, attempt));
  }

  private void setAside(Image image, long attempt) {
    image.setAsideBy = attempt;
    change(image, Event.ImageState.SET_ASIDE);
  }

  /** The destination clears up. It deletes only a copy on which no guest has run. */
  public synchronized void end(long transfer, String host) {
    copies
        .row(transfer)
        .forEach((device, copy) -> {
          if (!byHost.containsEntry(host, copy) || copy.setAsideBy != 0) {
            return;
          }
          if (!copy.wasUsed) {
            change(copy, Event.ImageState.DELETED);
          } else if (Objects.equals(
              originals.get(transfer, device), inUse.get(copy.disk.vm, device))) {
            setAside(copy, transfer);
          }
        });
  }

  public synchronized void delete(String host, DeleteDisks order) {
    for (Image image : List.copyOf(byHost.get(host))) {
      if (image.state == Event.ImageState.SET_ASIDE
          && image.disk.vm.equals(order.getVm())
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
            clock.getAsDouble(),
            image.disk.vm,
            image.disk.name,
            image.host,
            image.store,
            image.transfer,
            state));
  }
}
