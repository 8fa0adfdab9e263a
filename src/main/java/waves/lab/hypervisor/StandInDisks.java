package waves.lab.hypervisor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.control.proto.DeleteDisks;
import waves.control.proto.Transfer;
import waves.simulation.DiskCopyFlow;
import waves.simulation.DiskImages;
import waves.site.Host;
import waves.site.Vm;
import waves.world.Defects;
import waves.world.GuestMemory;
import waves.world.World;

/** The disks of the stand-in's hosts, which outlive their agents. Bytes are modelled bytes. */
final class StandInDisks {
  /** A read is played as a flow over the time since the last, but no longer than this. */
  private static final double LONGEST_READ_S = 0.05;

  private final World world;
  private final double scale;
  private final long startedNs = System.nanoTime();
  private final Workloads workloads;
  private final DiskImages images;
  private final Consumer<Event> evidence;
  private final Set<String> compressed;
  private final Map<String, Host> hosts;
  private final Map<String, Vm> vms;
  private final Map<Long, Source> sources = new HashMap<>();

  /** By VM and host. */
  private final Map<List<String>, Transfer> lastSent = new HashMap<>();

  /** By transfer, the position up to which its copy is flushed. */
  private final Map<Long, Long> flushed = new HashMap<>();

  /** What one transfer has read of its disk. */
  private static final class Source {
    final DiskCopyFlow flow;
    double readBytes;
    double readAtS;
    long seededAt = -1;

    /** What the evidence has of that, which it is told each second. */
    double recordedBytes;

    double recordedAtS;

    Source(DiskCopyFlow flow) {
      this.flow = flow;
    }
  }

  StandInDisks(World world, double scale, Workloads workloads, Consumer<Event> evidence) {
    this.world = world;
    this.scale = scale;
    this.workloads = workloads;
    this.evidence = evidence;
    compressed =
        world.site().vms().stream()
            .filter(world.site()::mayCompress)
            .map(Vm::name)
            .collect(Collectors.toSet());
    images = new DiskImages(world.site(), EvidenceWriter::nowS, evidence);
    vms = Maps.uniqueIndex(world.site().vms(), Vm::name);
    hosts = Maps.uniqueIndex(world.site().hosts(), Host::name);
  }

  synchronized Reply carryOut(Request request, Predicate<String> isShutOff) throws IOException {
    String host = request.host();
    switch (request.verb()) {
      case DISKS -> {
        return Reply.holding(
            request.id(),
            waves.control.proto.Guest.newBuilder()
                .addAllDisks(images.of(request.vm(), host))
                .build());
      }
      case DISK_WRITES -> {
        double bytesPerS =
            images.writeRates(request.vm(), world).getOrDefault(images.storeOf(request.vm()), 0.0);
        return Reply.done(request.id(), bytesPerS * (double) (System.nanoTime() - startedNs) / 1e9);
      }
      case FOLDERS -> {
        return Reply.holding(request.id(), images.facts(requireNonNull(hosts.get(host))));
      }
      case READ_DISK -> {
        return read(request, isShutOff);
      }
      case FLUSH_COPY -> {
        workloads.requireFreeOf(Defects.Kind.BAD_DISK, host);
        Transfer transfer = Transfer.parseFrom(request.body());
        lastSent.put(List.of(transfer.getVm(), host), transfer);
        images.reached(transfer, Event.ImageState.valueOf(request.vm()));
        return Reply.done(
            request.id(),
            flushed.merge(transfer.getId(), request.attempt(), Math::max).doubleValue());
      }
      case CACHE -> {
        Vm vm = vms.get(request.vm());
        GuestMemory memory = workloads.memory(request.vm());
        return StandInReferences.reply(
            request.id(),
            vm == null ? 0 : vm.memoryBytes(),
            vm == null ? 0 : vm.disks().bytes(),
            scale,
            memory);
      }
      case BLOCKS_READ -> blocksRead(request);
      case SET_ASIDE -> images.setAside(Transfer.parseFrom(request.body()), request.attempt());
      case END_TRANSFER -> {
        sources.remove(request.attempt());
        lastSent
            .entrySet()
            .removeIf(last ->
                last.getKey().getLast().equals(host)
                    && last.getValue().getId() == request.attempt());
        images.end(request.attempt(), host);
      }
      case DELETE_DISKS -> images.delete(host, DeleteDisks.parseFrom(request.body()));
      default -> throw new IOException(request.verb() + " is not about disks");
    }
    return Reply.done(request.id());
  }

  /**
   * Puts on record the real bytes of the request's value. Its attempt is the span in nanoseconds.
   */
  private void blocksRead(Request request) throws IOException {
    workloads.requireFreeOf(Defects.Kind.BAD_DISK, request.host());
    String vm = request.vm();
    var purpose = StandInReferences.Purpose.valueOf(request.body().toStringUtf8());
    boolean referred = purpose == StandInReferences.Purpose.REFERENCES;
    String store =
        referred && lastSent.get(List.of(vm, request.host())) instanceof Transfer seed
            ? seed.getDisks(0).getStore()
            : images.storeOf(vm);
    double atS = EvidenceWriter.nowS();
    evidence.accept(
        new Event.DiskRead(
            atS,
            atS - (double) request.attempt() / 1e9,
            vm,
            request.host(),
            store,
            request.value() * scale,
            referred));
    if (purpose == StandInReferences.Purpose.END_OF_INDEX) {
      evidence.accept(new Event.Indexed(atS, vm));
    }
  }

  /** A guest runs on its host's image in the last transfer that the host took part in. */
  synchronized void resumed(String vm, String host) {
    if (lastSent.get(List.of(vm, host)) instanceof Transfer transfer) {
      images.runs(transfer, host);
    }
  }

  double realCoreBytesPerS(String vm) {
    return workloads.memory(vm).coreBytesPerS() / scale;
  }

  /**
   * Reads up to the request's value in real bytes. An attempt is named once its guest is stopped.
   */
  private Reply read(Request request, Predicate<String> isShutOff) throws IOException {
    Transfer transfer = Transfer.parseFrom(request.body());
    images.track(transfer);
    lastSent.put(List.of(transfer.getVm(), request.host()), transfer);
    Source source =
        sources.computeIfAbsent(
            transfer.getId(), _ -> new Source(new DiskCopyFlow(world, transfer)));
    DiskCopyFlow flow = source.flow;
    if (request.value() > 0) {
      workloads.requireFreeOf(Defects.Kind.BAD_DISK, request.host());
    }
    double nowS = workloads.nowS();
    double spanS = Math.clamp(nowS - source.readAtS, 1e-9, LONGEST_READ_S);
    flow.setStopped(request.attempt() != 0);
    flow.setShutOff(isShutOff.test(transfer.getVm()));
    source.readBytes += flow.advance(nowS - spanS, nowS, request.value() * scale / spanS);
    source.readAtS = nowS;
    if (source.readBytes > source.recordedBytes
        && (request.attempt() != 0
            ? flow.remainingBytes() < 1
            : request.value() == 0 || nowS - source.recordedAtS > 1)) {
      boolean packs = compressed.contains(transfer.getVm());
      double atS = EvidenceWriter.nowS();
      evidence.accept(
          new Event.DiskSent(
              atS,
              atS,
              transfer.getSource(),
              transfer.getDestination(),
              (source.readBytes - source.recordedBytes) * (packs ? flow.packed() : 1)));
      source.recordedBytes = source.readBytes;
      source.recordedAtS = nowS;
    }
    if (source.seededAt < 0 && flow.isSeeded()) {
      source.seededAt = (long) (source.readBytes / scale);
    }
    return new DiskReading(
            (long) (source.readBytes / scale),
            (long) flow.remainingBytes(),
            source.seededAt,
            flow.dirtyBytesPerS(),
            flow.packed(),
            scale)
        .asReply(request.id());
  }
}
