package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Optional;

/**
 * For a {@linkplain ShutOffGuests#mover mover} whose {@link Hypervisor#guests} examines only the
 * definitions that have changed, since a host may have a thousand. Each answer is as of that call.
 */
public interface RememberedDefinitions extends Capability {
  /**
   * What one examination of a definition has found. Two are equal only if they are the same one.
   *
   * @param version is the same for two examinations if nothing is known to have changed between
   *     them
   */
  record Examination(long number, long version, HostStorage.Opened opened) {}

  /** Empty if the definition could not be examined whole, and so is not remembered. */
  Optional<Examination> examinationOf(String vm);

  /** Whether a remembered definition, or one of its files, has changed since. */
  boolean haveChanged() throws IOException;
}
