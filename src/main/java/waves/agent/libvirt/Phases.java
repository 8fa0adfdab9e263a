package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The five phases of a libvirt migration. libvirt's own client calls them in one go, and so leaves
 * no moment for a commit.
 */
record Phases(Libvirt libvirt) {
  private static final int LIVE = 1;
  private static final int UNDEFINE_SOURCE = 1 << 4;
  private static final int PAUSED = 1 << 5;
  private static final int CHANGE_PROTECTION = 1 << 8;
  private static final int UNSAFE = 1 << 9;
  private static final int AUTO_CONVERGE = 1 << 13;
  private static final int JOB = LIVE | CHANGE_PROTECTION;
  private static final byte[] NO_COOKIE = {};

  /** QEMU may touch all of its memory before it answers. */
  private static final Duration START_LIMIT = Duration.ofHours(1);

  /** What a destination is started from. */
  @SuppressWarnings("ArrayRecordComponent")
  record Begun(byte[] cookie, String xml) {}

  /** Makes every check that a source can, and changes nothing. */
  Begun dryRun(Domain domain) throws IOException {
    return begin(domain, LIVE);
  }

  /** Opens the job, which keeps others from changing the domain until its client hangs up. */
  Begun begin(Domain domain) throws IOException {
    return begin(domain, JOB);
  }

  private Begun begin(Domain domain, int flags) throws IOException {
    XdrReader reply = libvirt.call(Procedure.BEGIN, on(domain).parameters(Map.of()).integer(flags));
    return new Begun(reply.opaque(), reply.string());
  }

  /** Starts a QEMU that listens there, and that libvirt kills if this client hangs up. */
  byte[] prepare(String vm, Begun begun, Path socket) throws IOException {
    var parameters =
        Map.of("migrate_uri", uri(socket), "destination_xml", begun.xml(), "destination_name", vm);
    XdrWriter arguments =
        new XdrWriter().parameters(parameters).opaque(begun.cookie()).integer(JOB);
    return libvirt
        .connection
        .await(libvirt.connection.send(Procedure.PREPARE, arguments), START_LIMIT)
        .opaque();
  }

  /**
   * It is answered after the final copy, with a cookie. Until then libvirt meets any failure by
   * resuming the guest.
   */
  CompletableFuture<Packet> perform(
      Domain domain, byte[] cookie, Path socket, boolean mayThrottle) {
    return libvirt.connection.send(
        Procedure.PERFORM,
        on(domain)
            .optional(null)
            .parameters(Map.of("migrate_uri", uri(socket)))
            .opaque(cookie)
            .integer(JOB | (mayThrottle ? AUTO_CONVERGE : 0)));
  }

  /** Makes the copy an ordinary paused domain. It takes the disks' locks. */
  void finish(String vm, byte[] cookie) throws IOException {
    finish(vm, cookie, false);
  }

  /**
   * Kills an unfinished copy. libvirt answers with an error whether or not there was one.
   *
   * @return that error, which has QEMU's last words if it ended by itself
   */
  String cancelArrival(String vm) throws IOException {
    try {
      finish(vm, NO_COOKIE, true);
      return "";
    } catch (Refused always) {
      return String.valueOf(always.getMessage());
    }
  }

  private void finish(String vm, byte[] cookie, boolean cancelled) throws IOException {
    libvirt.call(
        Procedure.FINISH,
        new XdrWriter()
            .parameters(Map.of("destination_name", vm))
            .opaque(cookie)
            .integer(JOB | PAUSED)
            .integer(cancelled ? 1 : 0));
  }

  /** Ends a performed job, and resumes the guest. */
  void cancelDeparture(Domain domain) throws IOException {
    confirm(domain, JOB, true);
  }

  /** Ends a job by killing the domain and removing its definition. */
  void confirm(Domain domain) throws IOException {
    confirm(domain, JOB | UNDEFINE_SOURCE, false);
  }

  /**
   * The same for a domain with no job. A plain destroy would give its disks back to their first
   * owner and label, and so cut off the copy that runs elsewhere.
   */
  void discard(Domain domain) throws IOException {
    var _ = begin(domain, JOB | UNSAFE);
    confirm(domain);
  }

  private void confirm(Domain domain, int flags, boolean cancelled) throws IOException {
    libvirt.call(
        Procedure.CONFIRM,
        on(domain)
            .parameters(Map.of())
            .opaque(NO_COOKIE)
            .integer(flags)
            .integer(cancelled ? 1 : 0));
  }

  private static String uri(Path socket) {
    return "unix://" + socket.toUri().getRawPath();
  }
}
