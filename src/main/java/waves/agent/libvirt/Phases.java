package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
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
  private static final int PERSIST_DESTINATION = 1 << 3;
  private static final int PAUSED = 1 << 5;
  private static final int CHANGE_PROTECTION = 1 << 8;
  private static final int UNSAFE = 1 << 9;
  private static final int OFFLINE = 1 << 10;
  private static final int AUTO_CONVERGE = 1 << 13;
  private static final int PARALLEL = 1 << 17;
  private static final int JOB = LIVE | CHANGE_PROTECTION;
  private static final byte[] NO_COOKIE = {};

  /** QEMU may touch all of its memory before it answers. */
  private static final Duration START_LIMIT = Duration.ofHours(1);

  /** What a destination is started from. */
  @SuppressWarnings("ArrayRecordComponent")
  record Begun(byte[] cookie, String xml) {}

  /**
   * Makes every check that a source can, and changes nothing.
   *
   * @param unshared the guest has disks that the agent can copy, for which libvirt would refuse it
   * @param offered the definition that the destination is to have instead, or empty
   */
  Begun dryRun(Domain domain, boolean unshared, String offered) throws IOException {
    return offered.isEmpty() && DomainSnapshots.exist(libvirt, domain)
        ? new UnbegunMigration(libvirt, domain).describe()
        : begin(domain, LIVE | (unshared ? UNSAFE : 0), offered);
  }

  /** Opens the job, which keeps others from changing the domain until its client hangs up. */
  Begun begin(Domain domain, boolean unshared, String offered) throws IOException {
    return begin(domain, JOB | (unshared ? UNSAFE : 0), offered);
  }

  private Begun begin(Domain domain, int flags, String offered) throws IOException {
    if ((flags & OFFLINE) == 0) {
      new DomainMonitor(libvirt, domain).requireShortChains();
    }
    Map<String, String> given = offered.isEmpty() ? Map.of() : Map.of("destination_xml", offered);
    XdrReader reply = libvirt.call(Procedure.BEGIN, on(domain).parameters(given).integer(flags));
    return new Begun(reply.opaque(), reply.string());
  }

  /** Starts a QEMU that listens there, and that libvirt kills if this client hangs up. */
  byte[] prepare(String vm, Begun begun, Path socket, int multifdChannels) throws IOException {
    var parameters =
        Map.of("migrate_uri", uri(socket), "destination_xml", begun.xml(), "destination_name", vm);
    XdrWriter arguments =
        new XdrWriter()
            .parameters(parameters, parallel(multifdChannels))
            .opaque(begun.cookie())
            .integer(JOB | (multifdChannels > 0 ? PARALLEL : 0));
    return libvirt
        .connection
        .await(libvirt.connection.send(Procedure.PREPARE, arguments), START_LIMIT)
        .opaque();
  }

  /**
   * Sends the guest, and ends the job after the final copy with the guest still stopped. It is then
   * answered, with a cookie. Until then libvirt meets any failure by resuming the guest.
   *
   * <p>The job is not kept for Confirm. libvirt saves a job whose client hangs up as cancelled, and
   * a daemon that finds that when it starts resumes the guest. With no job it never does.
   *
   * @param isBegun whether {@link #begin} has opened the job. Otherwise this opens it
   */
  CompletableFuture<Packet> perform(
      Domain domain,
      byte[] cookie,
      Path socket,
      boolean mayThrottle,
      boolean isBegun,
      int multifdChannels) {
    return libvirt
        .connection
        .send(
            Procedure.PERFORM,
            on(domain)
                .optional(null)
                .parameters(Map.of("migrate_uri", uri(socket)), parallel(multifdChannels))
                .opaque(withHold(cookie))
                .integer(
                    (isBegun ? JOB : LIVE)
                        | (mayThrottle ? AUTO_CONVERGE : 0)
                        | (multifdChannels > 0 ? PARALLEL : 0)))
        .thenCompose(performed ->
            performed.isOk()
                ? endJob(domain).thenApply(ended -> ended.isOk() ? performed : ended)
                : CompletableFuture.completedFuture(performed));
  }

  /**
   * libvirt turns the hold off if the destination's daemon does not know it, though only the source
   * needs it.
   */
  private static byte[] withHold(byte[] cookie) {
    String text = new String(cookie, UTF_8);
    return text.contains("'switchover-ack'")
        ? cookie
        : text.replace("</capabilities>", "<cap name='switchover-ack' auto='no'/></capabilities>")
            .getBytes(UTF_8);
  }

  /** Cancelling an offline migration neither resumes nor kills the guest. */
  private CompletableFuture<Packet> endJob(Domain domain) {
    return libvirt.connection.send(Procedure.CONFIRM, confirmation(domain, JOB | OFFLINE, true));
  }

  /** Makes the copy an ordinary paused domain. It takes the disks' locks. */
  void finish(String vm, byte[] cookie) throws IOException {
    finish(vm, cookie, JOB | PAUSED, false);
  }

  /** Kills an unfinished copy. */
  void cancelArrival(String vm) throws IOException {
    try {
      finish(vm, NO_COOKIE, JOB | PAUSED, true);
    } catch (Refused always) {
      // libvirt answers so whether or not there was one.
    }
  }

  /**
   * Kills a copy whose QEMU has given its stream up, and returns why it did. A cancelled Finish
   * tells that only if libvirt has already heard of it, while an ordinary one asks QEMU.
   */
  String endFailedArrival(String vm) throws IOException {
    try {
      finish(vm, NO_COOKIE);
      return "it hung up without a word";
    } catch (Refused failed) {
      return String.valueOf(failed.getMessage());
    }
  }

  /**
   * Kills an unfinished copy that was prepared on another connection. Its job keeps its files'
   * owners as they are.
   *
   * <p>A daemon that dies early in Prepare leaves a domain with no QEMU, whose job keeps every
   * other call out for good. An ordinary Finish for it would crash the daemon, but an offline one
   * only ends the job. The domain is then left to {@link #discard}.
   */
  void dropOrphan(Domain domain) throws IOException {
    boolean starting = libvirt.state(domain) == Libvirt.State.STARTING;
    try {
      libvirt.destroy(domain);
    } catch (Refused e) {
      if (!starting || e.code != Refused.TIMED_OUT) {
        throw e;
      }
      try {
        finish(domain.name(), NO_COOKIE, JOB | OFFLINE, true);
      } catch (Refused always) {
        // So every cancelled Finish is answered.
      }
    }
  }

  private void finish(String vm, byte[] cookie, int flags, boolean cancelled) throws IOException {
    libvirt.call(
        Procedure.FINISH,
        new XdrWriter()
            .parameters(Map.of("destination_name", vm))
            .opaque(cookie)
            .integer(flags)
            .integer(cancelled ? 1 : 0));
  }

  /** Kills a stopped copy of a guest that runs elsewhere, in the way that its files make safe. */
  void discard(Domain domain, SharedFiles files) throws IOException {
    if (files.haveLock()) {
      DomainSnapshots.forget(
          libvirt, domain); // They are with the guest, and Begin would refuse them.
      var _ = begin(domain, JOB | OFFLINE | PERSIST_DESTINATION, ""); // So it asks QEMU nothing.
      libvirt.call(Procedure.CONFIRM, confirmation(domain, JOB, false));
    } else {
      libvirt.destroy(domain);
    }
  }

  private static XdrWriter confirmation(Domain domain, int flags, boolean cancelled) {
    return on(domain)
        .parameters(Map.of())
        .opaque(NO_COOKIE)
        .integer(flags)
        .integer(cancelled ? 1 : 0);
  }

  private static Map<String, Integer> parallel(int multifdChannels) {
    return multifdChannels > 0 ? Map.of("parallel.connections", multifdChannels) : Map.of();
  }

  private static String uri(Path socket) {
    return "unix://" + socket.toUri().getRawPath();
  }
}
