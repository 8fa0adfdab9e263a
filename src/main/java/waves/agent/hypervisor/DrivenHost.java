package waves.agent.hypervisor;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A hypervisor that keeps an object for each VM, and passes that VM's calls on to it. */
public abstract class DrivenHost implements Hypervisor, Monitoring, Recovery, ChangeCheck {
  /** There is one even for a VM that has no copy here. */
  protected abstract DrivenGuest of(String vm);

  protected abstract DiskMoves diskMoves();

  protected abstract References references();

  /** The types that it reads or writes as JSON in each migration, for the agent to prepare. */
  public abstract List<Class<?>> jsonTypes();

  @Override
  public final <T extends Capability> Optional<T> capability(Class<T> kind) {
    return Stream.of(this, diskMoves(), references())
        .filter(kind::isInstance)
        .map(kind::cast)
        .findFirst();
  }

  @Override
  public final List<String> addresses(String vm) throws IOException {
    return of(vm).addresses();
  }

  @Override
  public final List<NetworkCard> cards(String vm) throws IOException {
    return of(vm).cards();
  }

  @Override
  public final long sampleDirtyBytes(String vm, double windowS) throws IOException {
    return of(vm).sample(windowS);
  }

  @Override
  public final Monitoring.Pages samplePages(String vm, int mostBytes) throws IOException {
    return of(vm).samplePages(mostBytes);
  }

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
