package waves.lab.qemu;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.libvirt.Packet;
import waves.agent.libvirt.Procedure;
import waves.lab.hypervisor.Traps;
import waves.lab.hypervisor.Traps.Step;

/**
 * Stands in one connection between an agent and its libvirt, and holds back the message that would
 * take a switchover past a trap. {@code received} holds the news of the final copy's end, without
 * which the destination says nothing. {@code resume} holds Finish, or else the resume after it.
 */
final class LibvirtTap {
  private static final Logger LOG = LoggerFactory.getLogger(LibvirtTap.class);

  /** Looks at a message, and may wait. */
  private interface Gate {
    void pass(Packet packet) throws IOException, InterruptedException;
  }

  private final String host;
  private final Traps traps;

  /** The driver looks a guest up before anything else, and gives each its own connection. */
  private volatile String vm = "";

  private boolean arriving;

  LibvirtTap(String host, Traps traps) {
    this.host = host;
    this.traps = traps;
  }

  void serve(SocketChannel agent, Path daemonSocket) {
    try (agent;
        var daemon = SocketChannel.open(UnixDomainSocketAddress.of(daemonSocket))) {
      Thread.startVirtualThread(() -> relay(agent, daemon, this::called));
      relay(daemon, agent, this::answered);
    } catch (IOException down) {
      LOG.debug("the libvirt of {} does not answer", host, down);
    }
  }

  private void called(Packet call) throws IOException, InterruptedException {
    if (call.is(Procedure.LOOK_UP)) {
      vm = call.reader().string();
    } else if (call.is(Procedure.PREPARE) || call.is(Procedure.PERFORM)) {
      arriving = call.is(Procedure.PREPARE);
    } else if (arriving && (call.is(Procedure.RESUME) || isFinishToKeep(call))) {
      traps.pass(Step.RESUME, vm, host);
    }
  }

  /** Its last word says whether it cancels. */
  private static boolean isFinishToKeep(Packet call) {
    return call.is(Procedure.FINISH) && call.body()[call.body().length - 1] == 0;
  }

  private void answered(Packet reply) throws InterruptedException {
    if (reply.is(Procedure.SUSPEND)) {
      traps.pass(Step.STOPPED, vm, host);
    } else if (reply.is(Procedure.PERFORM) && reply.isOk()) {
      traps.pass(Step.RECEIVED, vm, host);
    }
  }

  private void relay(SocketChannel from, SocketChannel to, Gate gate) {
    try (to;
        var in = new DataInputStream(Channels.newInputStream(from))) {
      while (true) {
        Packet packet = Packet.read(in);
        gate.pass(packet);
        packet.write(to);
      }
    } catch (IOException | InterruptedException ended) {
      LOG.debug("a connection to the libvirt of {} has ended", host, ended);
    }
  }
}
