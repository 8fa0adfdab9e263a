package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.libvirt.Packet;
import waves.agent.libvirt.Procedure;
import waves.lab.hypervisor.Traps;
import waves.lab.hypervisor.Traps.Step;

/**
 * Stands in one connection between an agent and its libvirt, and holds back the message that would
 * take a switchover past a trap. {@code received} holds the news of the final copy's end, without
 * which the destination says nothing. {@code resume} holds Finish, or else the resume after it. It
 * also leads each migration through a {@link StreamTap}.
 */
final class LibvirtTap {
  private static final Logger LOG = LoggerFactory.getLogger(LibvirtTap.class);

  /** That parameter in XDR: its name and padding, a type, a length, and its value. */
  private static final Pattern MIGRATE_URI =
      Pattern.compile("(?s)migrate_uri.{9}(unix://([!-~]+))");

  /** Looks at a message, and may wait. */
  private interface Gate {
    void pass(Packet packet) throws IOException, InterruptedException;
  }

  private final String host;
  private final Traps traps;
  private final QemuRecorders witnesses;

  /** The driver looks a guest up before anything else, and gives each its own connection. */
  private volatile String vm = "";

  private boolean arriving;

  LibvirtTap(String host, Traps traps, QemuRecorders witnesses) {
    this.witnesses = witnesses;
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
    } else if (arriving && (call.is(Procedure.RESUME) || isUncancelled(call, Procedure.FINISH))) {
      traps.pass(Step.RESUME, vm, host);
    }
    if (witnesses.comparer(vm).orElse(null) instanceof QemuRecorder witness) {
      compare(call, witness);
    }
  }

  private void compare(Packet call, QemuRecorder witness) throws IOException {
    if (call.is(Procedure.DESTROY) || isUncancelled(call, Procedure.CONFIRM)) {
      witness.beforeDrop(host);
    } else if (call.is(Procedure.PREPARE) || call.is(Procedure.PERFORM)) {
      Matcher uri = MIGRATE_URI.matcher(new String(call.body(), ISO_8859_1));
      if (uri.find()) {
        Path socket = Path.of(URI.create(uri.group(1)).getPath());
        Path tapped =
            arriving ? witness.moves.tapArrival(socket) : witness.moves.tapDeparture(host, socket);
        ByteBuffer.wrap(call.body())
            .put(uri.start(2), tapped.toUri().getRawPath().getBytes(ISO_8859_1));
      }
    }
  }

  /** Its last word says whether it cancels. */
  private static boolean isUncancelled(Packet call, Procedure phase) {
    return call.is(phase) && call.body()[call.body().length - 1] == 0;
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
