package waves.agent.hypervisor;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.time.Instant;
import java.util.Optional;

/** A hypervisor that keeps an object for each VM, and passes the steps of its moves on to that. */
public abstract class MovingHost implements Hypervisor, Recovery, ChangeCheck {
  /** There is one even for a VM that has no copy here. */
  protected abstract MovingGuest of(String vm);

  @Override
  public final ReadableByteChannel startSending(String vm, long attempt) throws IOException {
    return of(vm).send(attempt);
  }

  @Override
  public final void stopAndFinish(String vm) throws IOException {
    of(vm).stopAndFinish();
  }

  @Override
  public final void requireUnchanged(String vm, long attempt) throws IOException {
    of(vm).requireUnchanged(attempt);
  }

  @Override
  public final void cancel(String vm) throws IOException {
    of(vm).cancel();
  }

  @Override
  public final boolean owns(String vm, long attempt) throws IOException {
    return of(vm).owns(attempt);
  }

  @Override
  public final void resume(String vm, long attempt) throws IOException {
    of(vm).resume(attempt);
  }

  @Override
  public final void pause(String vm, long attempt) throws IOException {
    of(vm).pause(attempt);
  }

  @Override
  public final Optional<Instant> turnedAt(String vm) {
    return of(vm).turnedAt();
  }

  @Override
  public final void destroy(String vm, long attempt) throws IOException {
    of(vm).destroy(attempt);
  }
}
