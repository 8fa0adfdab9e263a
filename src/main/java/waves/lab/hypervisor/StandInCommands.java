package waves.lab.hypervisor;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Glances;
import waves.agent.hypervisor.Guest;
import waves.world.GuestMemory;

/** Carries out the commands of one attachment, on threads of their own where they may wait. */
record StandInCommands(
    StandInHost machine,
    long attachment,
    DriverConnection wire,
    Traps traps,
    @Nullable StandInDisks disks) {
  /** Serves until the connection ends. */
  void serve() throws IOException {
    try {
      wire.send(Reply.done(0, attachment, disks == null ? 0 : 1)::write);
      while (true) {
        Request request = Request.read(wire.in);
        if (request.verb() == Request.Verb.PROGRESS || request.verb() == Request.Verb.MEMORY) {
          answer(request);
        } else {
          Thread.startVirtualThread(() -> answer(request));
        }
      }
    } finally {
      machine.detach(attachment);
    }
  }

  private void answer(Request request) {
    Reply reply;
    try {
      reply = carryOut(request);
    } catch (IOException | InterruptedException e) {
      reply = Reply.refused(request.id(), e);
    }
    try {
      if (request.verb() == Request.Verb.AWAIT_FULL_STATE && reply.refusal().isEmpty()) {
        // The lock keeps a quick resume from passing before the trap has sprung.
        synchronized (traps) {
          wire.send(reply::write);
          traps.reach(Traps.Step.CONFIRMED, request.vm(), machine.name);
        }
      } else {
        wire.send(reply::write);
      }
    } catch (IOException e) {
      machine.detach(attachment);
    }
  }

  private Reply carryOut(Request request) throws IOException, InterruptedException {
    String vm = request.vm();
    switch (request.verb()) {
      case SAMPLE -> {
        return Reply.done(request.id(), sample(vm, request.value()));
      }
      case STOP -> {
        return Reply.done(request.id(), stop(vm));
      }
      case RESUME -> {
        return Reply.done(request.id(), resume(vm, request.attempt()));
      }
      case AWAIT_OTHER_GUESTS -> {
        machine.awaitGuestsOtherThan(request.attempt(), attachment);
        Thread.sleep(Glances.EVERY);
        return new Reply(request.id(), "", List.of(), machine.guests());
      }
      case DISKS,
          DISK_WRITES,
          FOLDERS,
          READ_DISK,
          FLUSH_COPY,
          SET_ASIDE,
          END_TRANSFER,
          DELETE_DISKS,
          CACHE,
          BLOCKS_READ -> {
        machine.requireAttached(attachment);
        return requireNonNull(disks)
            .carryOut(
                request, name -> machine.find(name) instanceof GuestCopy copy && copy.isShutOff());
      }
      case AWAIT_FULL_STATE -> awaitFullState(vm);
      default -> {
        return carryOutAtOnce(request);
      }
    }
    return Reply.done(request.id());
  }

  private void throttle(GuestCopy copy, double percent) throws IOException {
    boolean watched = copy.isAskedToThrottle();
    copy.throttle(percent);
    if (!watched) {
      Thread.startVirtualThread(() -> watchThrottle(copy));
    }
  }

  private void watchThrottle(GuestCopy copy) {
    for (boolean asked = true; asked; ) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      synchronized (machine) {
        asked = copy.watchThrottle();
      }
    }
  }

  private Reply carryOutAtOnce(Request request) throws IOException {
    synchronized (machine) {
      machine.requireAttached(attachment);
      switch (request.verb()) {
        case LIST -> {
          return new Reply(request.id(), "", List.of(), machine.guests());
        }
        case LIST_SHUT_OFF -> {
          return new Reply(request.id(), "", List.of(), machine.shutOff());
        }
        case STARTS -> {
          return Reply.done(request.id(), machine.copy(request.vm()).starts());
        }
        case PROGRESS -> {
          return Reply.of(request.id(), machine.copy(request.vm()).progress());
        }
        case MEMORY -> {
          // A host that is sent a guest's disk has no copy of the guest yet.
          if (disks != null && machine.find(request.vm()) == null) {
            return Reply.done(request.id(), disks.realCoreBytesPerS(request.vm()));
          }
          GuestCopy copy = machine.copy(request.vm());
          GuestMemory memory = copy.memory();
          double realBytesPerS = memory.coreBytesPerS() / copy.paging.scale();
          return Reply.done(request.id(), realBytesPerS, memory.packed(), copy.paging.realBytes());
        }
        case THROTTLE -> throttle(machine.copy(request.vm()), request.value());
        case CANCEL -> {
          GuestCopy copy = machine.find(request.vm());
          if (copy != null) {
            copy.endSending();
          }
        }
        case OWNS -> {
          GuestCopy copy = machine.find(request.vm());
          return Reply.done(
              request.id(), copy != null && copy.belongsTo(request.attempt()) ? 1 : 0);
        }
        case PAUSE -> {
          GuestCopy copy = machine.copy(request.vm());
          copy.requireOwner(request.attempt());
          copy.stop();
        }
        case DESTROY -> destroy(request.vm(), request.attempt());
        default -> throw new IOException(request.verb() + " needs a connection of its own");
      }
      return Reply.done(request.id());
    }
  }

  private void destroy(String vm, long attempt) throws IOException {
    GuestCopy copy = machine.find(vm);
    if (copy != null) {
      copy.requireOwner(attempt);
      if (copy.is(Guest.State.RUNNING)) {
        throw new ForeignCopyException(vm + " runs");
      }
      machine.destroy(vm);
    }
  }

  private double sample(String vm, double windowS) throws IOException, InterruptedException {
    var written = new BitSet();
    GuestCopy copy;
    Writer writer;
    synchronized (machine) {
      copy = copy(vm);
      writer = copy.watch(written::set);
    }
    Thread.sleep(Duration.ofNanos(Math.round(windowS * 1e9)));
    synchronized (machine) {
      copy.unwatch(writer);
      requireStill(copy);
      return written.cardinality() * copy.paging.pageBytes();
    }
  }

  /** This and {@link #resume} return when the guest last stopped or resumed. */
  private double stop(String vm) throws IOException, InterruptedException {
    GuestCopy copy;
    StandInPreCopy pages;
    synchronized (machine) {
      copy = copy(vm);
      pages = copy.sending().pages();
      copy.stop();
    }
    traps.pass(Traps.Step.STOPPED, vm, machine.name);
    synchronized (machine) {
      requireStill(copy);
      pages.finish();
      machine.notifyAll();
      return copy.turnedAtS();
    }
  }

  private void awaitFullState(String vm) throws IOException, InterruptedException {
    synchronized (machine) {
      GuestCopy copy = copy(vm);
      while (!copy.hasFullState()) {
        machine.wait();
      }
      requireStill(copy);
    }
  }

  private double resume(String vm, long attempt) throws IOException, InterruptedException {
    GuestCopy copy = copy(vm);
    if (machine.hasAny(other -> other.equals(copy) && other.is(Guest.State.RECEIVED))) {
      traps.pass(Traps.Step.RESUME, vm, machine.name);
    }
    synchronized (machine) {
      requireStill(copy);
      copy.requireOwner(attempt);
      copy.resume();
      if (disks != null) {
        disks.resumed(vm, machine.name);
      }
      return copy.turnedAtS();
    }
  }

  private GuestCopy copy(String vm) throws IOException {
    machine.requireAttached(attachment);
    return machine.copy(vm);
  }

  /** After a wait, the attachment may be over and the copy may be gone or another. */
  private void requireStill(GuestCopy copy) throws IOException {
    if (!copy.equals(copy(copy.vm))) {
      throw new IOException("that copy of " + copy.vm + " is gone");
    }
  }
}
