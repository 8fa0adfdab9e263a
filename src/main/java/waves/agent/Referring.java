package waves.agent;

import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.References;
import waves.agent.reference.BlockTable;
import waves.agent.reference.Indexes;
import waves.agent.reference.Referrer;
import waves.agent.stream.OutgoingStream;
import waves.agent.stream.StreamSettings;
import waves.agent.stream.StreamStatus;
import waves.control.host.Boosted;
import waves.control.proto.Attempt;
import waves.control.proto.DiskCopy;
import waves.control.proto.Lane;
import waves.control.proto.Progress;

/** Puts a {@link Referrer} between a source's hypervisor and its stream, if the VM has an index. */
final class Referring implements Referrer.Link {
  private final References host;
  private final String vm;
  private final OutgoingStream stream;
  private final StreamSettings settings;
  private final BlockTable table;
  private volatile @Nullable Referrer referrer;
  private volatile double leasedBytesPerS;
  private double allowedBytesPerS;

  /** Of a VM whose disks move, only the copies are known to lie in the destination's hall. */
  Referring(
      References host,
      Indexes.Guests guests,
      Attempt attempt,
      OutgoingStream stream,
      StreamSettings settings) {
    this.host = host;
    this.stream = stream;
    this.settings = settings;
    vm = attempt.getVm();
    List<String> copied =
        attempt.getDisks().getDisksList().stream().map(DiskCopy::getName).toList();
    table =
        BlockTable.load(
            new Indexes(host.indexFolder()),
            vm,
            guests,
            disk -> copied.isEmpty() || copied.contains(disk));
  }

  boolean hasIndex() {
    return !table.disks().isEmpty();
  }

  /** Returns what the stream should read in place of the hypervisor's channel. */
  ReadableByteChannel around(ReadableByteChannel memory) {
    if (!hasIndex()) {
      return memory;
    }
    var made = new Referrer(memory, host.pageFinder(vm), table, settings.compression(), this);
    synchronized (this) {
      made.allow(allowedBytesPerS);
      referrer = made;
    }
    return made;
  }

  synchronized void allow(double bytesPerS) {
    allowedBytesPerS = bytesPerS / settings.scale();
    if (referrer instanceof Referrer open) {
      open.allow(allowedBytesPerS);
    }
  }

  void leased(List<Lane> lanes) {
    leasedBytesPerS = lanes.stream().mapToDouble(Boosted::topBytesPerS).sum() / settings.scale();
  }

  void hurry() {
    if (referrer instanceof Referrer open) {
      open.hurry();
    }
  }

  void noted(ByteBuffer note) {
    if (referrer instanceof Referrer open) {
      open.noted(note);
    }
  }

  boolean awaitsNote() {
    return referrer instanceof Referrer open && open.awaitsNote();
  }

  void addFigures(Progress.Builder progress) {
    if (referrer instanceof Referrer open) {
      open.meter().addTo(progress, stream.status().bufferedBytes(), settings.scale());
    }
  }

  void close() {
    table.close();
  }

  @Override
  public double nowS() {
    return (double) System.nanoTime() / 1e9;
  }

  @Override
  public double bytesPerS() {
    return leasedBytesPerS;
  }

  @Override
  public double unusedBytes() {
    StreamStatus status = stream.status();
    return (status.leasedBytes() - status.carriedBytes()) / settings.scale();
  }
}
