package waves.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.audit.evidence.Event;
import waves.control.proto.GuestDisk;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;
import waves.planner.Indexing;
import waves.world.Defects;

/** One host's work on the indexes of disks. What it has read outlasts its agent. */
final class SimulatedIndexes {
  private final class Reading {
    final String vm;
    final GuestDisk disk;
    final boolean fetches;
    final long preparation;
    final double allBytes;

    /** Where the VM is entered once all is read. */
    final Set<String> done;

    final Alarm alarm = new Alarm(halls.scene.agenda, () -> setRate(0));
    double readBytes;
    double bytesPerS;
    double sinceS;

    Reading(IndexDisks order, GuestDisk disk) {
      vm = order.getVm();
      fetches = order.getFetch();
      preparation = order.getPreparation();
      allBytes = (double) disk.getDataBytes() * (fetches ? Indexing.INDEX_SHARE : 1);
      done = order.getDisksCount() > 0 && !fetches ? halls.stored : halls.indexed;
      this.disk = disk;
    }

    double readBytesNow() {
      return readBytes + bytesPerS * (halls.scene.nowS() - sinceS);
    }

    void setRate(double next) {
      if (next == bytesPerS) {
        return;
      }
      double nowS = halls.scene.nowS();
      if (bytesPerS > 0 && !fetches) {
        halls.scene.record(
            new Event.DiskRead(
                nowS,
                sinceS,
                vm,
                host.node.name,
                disk.getStore(),
                readBytesNow() - readBytes,
                false));
      }
      readBytes = readBytesNow();
      sinceS = nowS;
      bytesPerS = next;
      if (readBytes >= allBytes - 1 && done.add(vm)) {
        halls.scene.record(new Event.Indexed(nowS, vm));
        answer();
      }
    }

    void answer() {
      IndexState state =
          IndexState.newBuilder()
              .setVm(vm)
              .setIndexedBytes(readBytesNow())
              .setComplete(done.contains(vm))
              .build();
      host.tell(agent -> agent.indexed(state));
    }
  }

  private final Halls halls;
  private final SimulatedHost host;
  private final Map<String, Reading> readings = new LinkedHashMap<>();

  SimulatedIndexes(Halls halls, SimulatedHost host) {
    this.halls = halls;
    this.host = host;
  }

  void killed() {
    readings.values().forEach(reading -> reading.setRate(0));
  }

  void index(IndexDisks order) {
    String vm = order.getVm();
    List<GuestDisk> disks =
        order.getDisksCount() > 0 ? order.getDisksList() : halls.images.of(vm, host.node.name);
    if (disks.isEmpty() || halls.scene.has(Defects.Kind.BAD_DISK, host.node.name)) {
      String why = disks.isEmpty() ? "the guest has no disk" : Defects.Kind.BAD_DISK.words;
      host.tell(agent -> agent.indexed(IndexState.newBuilder().setVm(vm).setFailure(why).build()));
      return;
    }
    if (order.getBytesPerS() > 0) {
      forgetEarlier(vm, order.getPreparation());
    }
    Reading reading = readings.computeIfAbsent(vm, _ -> new Reading(order, disks.getFirst()));
    reading.setRate(reading.done.contains(vm) ? 0 : order.getBytesPerS());
    if (reading.bytesPerS > 0) {
      double leftS = (reading.allBytes - reading.readBytesNow()) / reading.bytesPerS;
      reading.alarm.set(halls.scene.nowS() + Math.clamp(leftS + 1e-6, 0, order.getForS()));
    }
    reading.answer();
  }

  /** As a real host does, each preparation reads the disks afresh. */
  private void forgetEarlier(String vm, long preparation) {
    if (readings.get(vm) instanceof Reading old && old.preparation != preparation) {
      old.setRate(0);
      readings.remove(vm);
    }
    if (halls.indexedFor.put(vm, preparation) instanceof Long earlier && earlier != preparation) {
      halls.indexed.remove(vm);
      halls.stored.remove(vm);
    }
  }
}
