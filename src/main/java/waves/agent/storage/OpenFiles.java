package waves.agent.storage;

import java.io.IOException;
import java.util.Set;
import java.util.stream.Stream;

/** What {@link Proxies} needs to know about the files that a host's processes have open. */
interface OpenFiles {
  /** The machines that serve the files which this process has open. */
  Stream<String> serversOf(String pid);

  /** Whether this process has a file or a device open that could hold a disk. */
  boolean hasData(String pid);

  /** The names of the pipes that this process writes, or of those that it reads. */
  Set<String> pipes(String pid, boolean written);

  /** Whether the host has mounted or attached another machine's storage, for any process to use. */
  boolean anyMayBeRemote() throws IOException;
}
