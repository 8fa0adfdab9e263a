package waves.scheduler.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusException;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.scheduler.raft.wire.DefinitionsFound;
import waves.scheduler.raft.wire.DefinitionsWanted;

/**
 * Gives a scheduler that has started the guests' definitions that its peers have. Only live hosts
 * report theirs, so it would otherwise lack what came while it was down, or all that its old disk
 * had.
 */
final class DefinitionRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionRepair.class);
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** The time in which most agents report by themselves, which spares copying their files. */
  private static final Duration FOR_AGENTS = Duration.ofSeconds(3);

  /** Lies in the folder once that has had the definitions of every peer. */
  private static final String REPAIRED = "repaired";

  private final DefinitionFolder folder;
  private final LogListener listener;

  DefinitionRepair(DefinitionFolder folder, LogListener listener) {
    this.folder = folder;
    this.listener = listener;
  }

  /** Answers a peer that is being repaired. */
  void answer(DefinitionsWanted wanted, StreamObserver<DefinitionsFound> reply) {
    var found = DefinitionsFound.newBuilder();
    try {
      if (DefinitionFolder.isFileOfAHost(wanted.getName())) {
        found.setContent(
            ByteString.copyFrom(Files.readAllBytes(folder.path().resolve(wanted.getName()))));
      } else {
        folder.files().forEach(file -> found.addNames(file.getFileName().toString()));
      }
    } catch (IOException e) {
      reply.onError(Status.UNAVAILABLE.withDescription(e.toString()).asException());
      return;
    }
    reply.onNext(found.build());
    reply.onCompleted();
  }

  /** Returns once every peer's definitions have been copied, or the thread is interrupted. */
  void run(Peers peers, Supplier<Set<String>> others) {
    Path repaired = folder.path().resolve(REPAIRED);
    boolean isNewDisk = !Files.exists(repaired);
    Set<String> copied = new HashSet<>();
    try {
      Thread.sleep(isNewDisk ? Duration.ZERO : FOR_AGENTS);
      for (Set<String> wanted = others.get(); !copied.containsAll(wanted); wanted = others.get()) {
        for (String peer : wanted) {
          if (!copied.contains(peer) && copyFrom(peers, peer, isNewDisk)) {
            copied.add(peer);
          }
        }
        Thread.sleep(copied.containsAll(wanted) ? Duration.ZERO : RETRY);
      }
      folder.create();
      Files.write(repaired, new byte[0]);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.warn("the guests' definitions will be copied again at the next start: {}", e.toString());
    }
  }

  private boolean copyFrom(Peers peers, String peer, boolean isNewDisk)
      throws InterruptedException {
    try {
      PeerLink link = peers.link(peer);
      for (String name : link.definitions("").getNamesList()) {
        // A new disk also lacks the guests that a live host no longer reports.
        if (isNewDisk || !listener.hasFreshDefinitions(name)) {
          listener.peerHasDefinitions(link.definitions(name).getContent());
        }
      }
      return true;
    } catch (StatusException | IOException e) {
      LOG.debug("scheduler {} has not given its definitions yet: {}", peer, e.toString());
      return false;
    }
  }
}
