package waves.agent.hypervisor;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.time.Instant;
import java.util.Optional;

/** One VM of a {@link MovingHost}. Each call is that of {@link Hypervisor}, for this VM. */
public interface MovingGuest {
  ReadableByteChannel send(long attempt) throws IOException;

  void stopAndFinish() throws IOException;

  void requireUnchanged(long attempt) throws IOException;

  void cancel() throws IOException;

  boolean owns(long attempt) throws IOException;

  void resume(long attempt) throws IOException;

  void pause(long attempt) throws IOException;

  Optional<Instant> turnedAt();

  void destroy(long attempt) throws IOException;
}
