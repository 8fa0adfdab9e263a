package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A {@link MovingHost} whose guests have processes, and so can be measured too. */
public abstract class DrivenHost extends MovingHost implements GuestMonitoring {
  @Override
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
  public final GuestMonitoring.Pages samplePages(String vm, int mostBytes) throws IOException {
    return of(vm).samplePages(mostBytes);
  }
}
