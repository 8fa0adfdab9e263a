package waves.lab.hypervisor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import waves.agent.stream.StreamThreads;
import waves.site.Power;

/** Serves one migration stream, in or out, on the thread that calls it. */
record Streams(StandInHost machine, DriverConnection wire, Traps traps) {
  void serve(Request request) throws IOException, InterruptedException {
    GuestCopy copy = start(request);
    Thread.currentThread().setPriority(StreamThreads.PRIORITY);
    String why = "its stream was closed early";
    try {
      wire.send(Reply.done(request.id())::write);
      if (request.verb().sends()) {
        send(copy);
      } else {
        receive(copy);
      }
    } catch (IOException e) {
      why = Objects.requireNonNullElse(e.getMessage(), why);
    } finally {
      synchronized (machine) {
        if (copy.uses(wire)) {
          copy.breakStream(why);
          machine.notifyAll();
        }
      }
    }
  }

  private GuestCopy start(Request request) throws IOException {
    synchronized (machine) {
      machine.requireAttached(request.id());
      GuestCopy copy;
      if (request.verb().sends()) {
        copy = machine.copy(request.vm());
        copy.startSending(wire, request.verb() == Request.Verb.SEND_SHUT_OFF);
      } else {
        copy = machine.addIncoming(request.vm(), (long) request.value());
        copy.startReceiving(wire, request.verb() == Request.Verb.RECEIVE_SHUT_OFF);
      }
      copy.belongTo(request.attempt());
      return copy;
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The loop goes through the driver, which pulls again.
  private void send(GuestCopy copy) throws IOException, InterruptedException {
    var answer = ByteBuffer.allocate(Integer.BYTES + DriverConnection.MAX_PULL_BYTES);
    StandInBrake.Grip grip = machine.brake.new Grip();
    boolean complete = false;
    while (!complete) {
      int wanted = grip.slice(Math.clamp(wire.in.readInt(), 1, DriverConnection.MAX_PULL_BYTES));
      answer.limit(Integer.BYTES + wanted).position(Integer.BYTES);
      synchronized (machine) {
        complete = copy.fill(wire, answer);
        if (answer.remaining() == wanted) {
          // An empty answer makes the driver ask again, which shows that it is still there.
          machine.wait(Math.round(1e3 * copy.sending().pages().idleS()));
          complete = copy.fill(wire, answer);
        }
      }
      grip.drag(answer.position() - Integer.BYTES);
      wire.writeAll(answer.putInt(0, answer.position() - Integer.BYTES).flip());
    }
    wire.in.readInt();
    wire.send(out -> out.writeInt(DriverConnection.END_OF_STREAM));
  }

  private void receive(GuestCopy copy) throws IOException, InterruptedException {
    Power power =
        !copy.isShutOff()
            ? Power.ON
            : wire.in.readByte() == Power.SAVED.ordinal() ? Power.SAVED : Power.SHUT_OFF;
    ArrivedState arrived =
        ArrivedState.read(machine.brake.new Grip().on(wire.in), copy.pagingAs(power));
    traps.pass(Traps.Step.RECEIVED, copy.vm, machine.name);
    synchronized (machine) {
      if (copy.uses(wire)) {
        copy.received(arrived, power);
        machine.notifyAll();
      }
    }
  }
}
