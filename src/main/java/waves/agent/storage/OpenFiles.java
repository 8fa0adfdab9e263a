package waves.agent.storage;

import java.io.IOException;
import java.util.stream.Stream;

/** What {@link Proxies} needs to know about the files that a host's processes have open. */
interface OpenFiles {
  /** The machines that serve the files which this process has open. */
  Stream<String> serversOf(String pid);

  /** Whether this process has a file or a device open that could hold a disk. */
  boolean hasData(String pid);

  /** Whether the host has mounted or attached another machine's storage, for any process to use. */
  boolean anyMayBeRemote() throws IOException;
}
