package waves.agent.qemu;

import java.nio.channels.Channel;
import java.nio.channels.SocketChannel;
import waves.net.SecureSocket;

/** The agent's end of a migration stream. Closing it ends the migration. */
public abstract sealed class MigrationSocket implements Channel permits Incoming, Outgoing {
  final SocketChannel socket;

  MigrationSocket(SocketChannel socket) {
    this.socket = socket;
  }

  @Override
  public final boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public final void close() {
    SecureSocket.closeQuietly(socket);
  }
}
