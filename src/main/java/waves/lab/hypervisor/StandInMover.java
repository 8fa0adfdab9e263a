package waves.lab.hypervisor;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.Recovery;
import waves.control.proto.UseMark;
import waves.site.Dedicated;

/**
 * Moves a stand-in's shut-off guests. Only their listing and their streams differ from the others'.
 */
record StandInMover(StandInClient client) implements Hypervisor, Recovery, HostParts {
  @Override
  public List<Guest> guests() throws IOException {
    return client.call(Request.Verb.LIST_SHUT_OFF, "", 0).guests();
  }

  /** One that has been started since is still in its owner's hands. */
  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    Optional<Guest> defined = guests().stream().filter(guest -> guest.vm().equals(vm)).findAny();
    return defined.isPresent() ? defined : client.guest(vm);
  }

  @Override
  public waves.control.proto.Guest usedBy(String vm) throws IOException {
    long savedBytes =
        guest(vm)
            .filter(guest -> guest.state() == Guest.State.SAVED)
            .map(Guest::memoryBytes)
            .orElse(0L);
    long starts = client.call(Request.Verb.STARTS, vm, 0).whole(0);
    return waves.control.proto.Guest.newBuilder()
        .setStateBytes(savedBytes)
        .setUseMark(UseMark.newBuilder().setLastStart(starts))
        .build();
  }

  @Override
  public Dedicated offered() {
    return Dedicated.NONE;
  }

  @Override
  public ReadableByteChannel startSending(String vm, long attempt) throws IOException {
    return new StreamEnd.Source(client.openStream(Request.Verb.SEND_SHUT_OFF, vm, attempt, 0));
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    return new StreamEnd.Destination(
        client.openStream(Request.Verb.RECEIVE_SHUT_OFF, vm, attempt, memoryBytes));
  }

  @Override
  public boolean neverResumed(String vm, long attempt) throws IOException {
    return owns(vm, attempt)
        && guest(vm).filter(copy -> copy.state() == Guest.State.RECEIVED).isPresent();
  }

  @Override
  public Map<String, Long> unsettledArrivals() {
    return client.unsettledArrivals();
  }

  @Override
  public void expectThrottle(String vm) {
    client.expectThrottle(vm);
  }

  @Override
  public PreCopyProgress progress(String vm) throws IOException {
    return client.progress(vm);
  }

  @Override
  public void throttle(String vm, double percent) throws IOException {
    client.throttle(vm, percent);
  }

  @Override
  public void stopAndFinish(String vm) throws IOException {
    client.stopAndFinish(vm);
  }

  @Override
  public void cancel(String vm) throws IOException {
    client.cancel(vm);
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    client.awaitFullState(vm);
  }

  @Override
  public boolean owns(String vm, long attempt) throws IOException {
    return client.owns(vm, attempt);
  }

  @Override
  public void resume(String vm, long attempt) throws IOException {
    client.resume(vm, attempt);
  }

  @Override
  public void pause(String vm, long attempt) throws IOException {
    client.pause(vm, attempt);
  }

  @Override
  public void destroy(String vm, long attempt) throws IOException {
    client.destroy(vm, attempt);
  }

  @Override
  public Optional<Instant> turnedAt(String vm) {
    return client.turnedAt(vm);
  }

  @Override
  public void settle(String vm, long attempt, Ending ending) {
    client.settle(vm, attempt, ending);
  }

  /** The attachment is its client's to end. */
  @Override
  public void close() {}
}
