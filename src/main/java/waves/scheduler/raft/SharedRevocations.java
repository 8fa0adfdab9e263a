package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.Revocations;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;
import waves.scheduler.raft.wire.Revoked;

/**
 * Keeps the listener's revocations on disk, and passes them on with the polls. So they hold at a
 * replica that applies nothing: one that has just started, is being repaired, or whose disk hangs.
 * Each has committed and is never taken back, so lists merge in any order.
 */
final class SharedRevocations {
  private final LogListener listener;
  private final Credentials credentials;
  private final StoredMessage<Revoked> file;
  private final Set<String> informants = ConcurrentHashMap.newKeySet();
  private @Nullable Revocations stored;

  SharedRevocations(LogListener listener, Credentials credentials, Path folder) {
    this.credentials = credentials;
    this.listener = listener;
    file = new StoredMessage<>(folder.resolve("revoked"), Revoked.parser());
  }

  synchronized void load() throws IOException {
    stored = new Revocations(file.read().getEpochMsMap());
    listener.revoked(stored);
  }

  synchronized void storeIfChanged() throws IOException {
    Revocations now = listener.revocations();
    if (!now.equals(stored)) {
      file.write(toWire(now));
      stored = now;
    }
  }

  /** Has new connections refuse the schedulers that are revoked. */
  void shutOut() {
    credentials.setRevoked(listener.revocations());
  }

  /** For a connection that was made, or a TLS session that began, before its peer was revoked. */
  boolean covers(Identity peer, long issuedEpochMs) {
    return listener.revocations().covers(peer, issuedEpochMs);
  }

  long digest() {
    return listener.revocations().digest();
  }

  void tell(Poll poll, Report.Builder report) {
    if (poll.getRevokedDigest() != digest()) {
      report.setRevoked(toWire(listener.revocations()));
    }
  }

  void heard(String peer, Report report) {
    // Only a sealed lineage proves that the list is this cluster's.
    if (report.hasRevoked() && report.getLineage().getSealed()) {
      listener.revoked(new Revocations(report.getRevoked().getEpochMsMap()));
    }
    informants.add(peer);
  }

  /** The peers that have been asked since the start. */
  Set<String> informants() {
    return informants;
  }

  private static Revoked toWire(Revocations revocations) {
    return Revoked.newBuilder().putAllEpochMs(revocations.epochMsByIdentity()).build();
  }
}
