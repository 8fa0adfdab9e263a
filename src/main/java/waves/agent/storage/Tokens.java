package waves.agent.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.site.Json;

/**
 * Proves that two hosts have the same file on shared storage. The destination writes a small file
 * with a new name beside the image, and the source must find it beside its own. A replica answers
 * every read as its original does, even at the same address, but it passes no write back.
 *
 * <p>An instance holds the tokens of one arrival. They travel as strings in the handshake.
 */
public final class Tokens {
  /** A source says this in its description if it looks for tokens. Earlier releases do not. */
  public static final String OFFER = "looks-for-tokens";

  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final String PREFIX = ".waves-token-";
  private static final String IN_HANDSHAKE = "token ";

  /** Whoever has written a token removes it after this, by when nobody looks for it. */
  private static final Duration LIFE = Duration.ofMinutes(10);

  /**
   * @param image the source's path
   * @param fileName the last part of the destination's path, with links followed
   * @param isOnlyProof the two hosts' names for the storage do not show it to be the same
   */
  record Token(String image, String fileName, UUID id, boolean isOnlyProof) {}

  private final Volumes volumes;
  private final boolean sourceLooks;
  private boolean answered;

  /** By the source's path and the destination's. */
  private final Map<List<String>, Token> written = new LinkedHashMap<>();

  /** At a destination. {@code description} has the strings that follow its source's description. */
  public Tokens(Volumes volumes, List<String> description) {
    this.volumes = volumes;
    sourceLooks = description.contains(OFFER);
  }

  /** As {@link Volumes#objection}, but it writes a token where it can, for the source to judge. */
  public Optional<String> objection(Volume source, Volume here) {
    Optional<String> byNames = volumes.objection(source, here);
    String image = source.disk().name();
    List<String> paths = List.of(image, here.disk().name());
    if (sourceLooks
        && !answered
        && !written.containsKey(paths)
        && folderToProve(volumes, source, here).orElse(null) instanceof Path folder) {
      UUID id = UUID.randomUUID();
      if (write(folder.resolve(PREFIX + id))) {
        written.put(paths, new Token(image, fileName(here.disk().name()), id, byNames.isPresent()));
      }
    }
    return written.containsKey(paths) && !here.ids().isEmpty() && !isDisproved(source, here)
        ? Optional.empty()
        : byNames;
  }

  /**
   * For a destination that must answer before it knows which file its QEMU will open. It writes a
   * token beside the file of the same path, and that counts only if QEMU then opens that path.
   */
  public void expectSamePath(Volume source) {
    if (sourceLooks && source.disk().hasPath() && !source.marks().containsKey(Volume.CONTENT)) {
      var _ = objection(source, volumes.identify(source.disk()));
    }
  }

  /** For the destination's answer. No later token would be looked for, so none is written. */
  public List<String> inHandshake() throws IOException {
    answered = true;
    List<String> strings = new ArrayList<>();
    for (Token token : written.values()) {
      strings.add(IN_HANDSHAKE + Json.MAPPER.writeValueAsString(token));
    }
    return strings;
  }

  public static boolean isToken(String inHandshake) {
    return inHandshake.startsWith(IN_HANDSHAKE);
  }

  /** At the source: looks for the tokens among the strings that follow a destination's answer. */
  public static void requireFound(String vm, List<String> answer, Volumes volumes)
      throws IOException {
    if (objectionTo(answer, volumes).orElse(null) instanceof String why) {
      throw new IOException("the destination cannot take %s, as %s".formatted(vm, why));
    }
  }

  private static Optional<String> objectionTo(List<String> answer, Volumes volumes)
      throws IOException {
    for (String text : answer.stream().filter(Tokens::isToken).toList()) {
      Token token = Json.MAPPER.readValue(text.substring(IN_HANDSHAKE.length()), Token.class);
      Path file =
          volumes
              .folderOf(token.image)
              .filter(_ -> fileName(token.image).equals(token.fileName))
              .map(folder -> folder.resolve(PREFIX + token.id))
              .orElse(null);
      if (file != null && Files.exists(file, NOFOLLOW_LINKS)) {
        remove(file);
      } else if (file != null && Files.notExists(file, NOFOLLOW_LINKS)) {
        return Optional.of(
            ("%s is another volume there, such as a replica: a file that the destination wrote"
                    + " beside it did not appear at the source. Mount the same storage on both"
                    + " hosts, or name the two as stores so that the disk is copied")
                .formatted(token.image));
      } else if (token.isOnlyProof) {
        return Optional.of(
            ("it cannot prove that %s is the same volume as the source's, whose agent cannot look"
                    + " for a file beside it. If you know that it is, add \"&same=%1$s\" to the"
                    + " destination agent's --hypervisor")
                .formatted(token.image));
      }
    }
    return Optional.empty();
  }

  /**
   * At a source, for a survey, whose questions get no second round: leaves a token by which a
   * destination can {@linkplain #foresee foresee} that its own will be found.
   */
  public static void announce(Volume source, Volumes volumes) {
    if (source.disk().hasPath() && !volumes.isOnOwnStorage(source.disk().name())) {
      var _ =
          volumes.folderOf(source.disk().name()).map(folder -> write(announcement(source, folder)));
    }
  }

  /** As {@link #objection}, for a survey. It writes nothing. */
  public static Optional<String> foresee(Volumes volumes, Volume source, Volume here) {
    return volumes
        .objection(source, here)
        .filter(_ ->
            folderToProve(volumes, source, here)
                .filter(folder ->
                    Files.isWritable(folder) && Files.exists(announcement(source, folder)))
                .isEmpty());
  }

  private static Path announcement(Volume source, Path folder) {
    String hash = Hashing.sha256().hashString(source.ids().toString(), UTF_8).toString();
    return folder.resolve(PREFIX + hash.substring(0, 32));
  }

  /** Empty where a token would prove nothing, or where the operator has vouched for the name. */
  private static Optional<Path> folderToProve(Volumes volumes, Volume source, Volume here) {
    String name = here.disk().name();
    return source.disk().hasPath()
            && here.disk().hasPath()
            && !source.ids().isEmpty()
            && !here.ids().isEmpty()
            && !(source.marks().containsKey(Volume.CONTENT)
                && here.marks().containsKey(Volume.CONTENT))
            && !isDisproved(source, here)
            && !volumes.isVouched(name)
            && !(source.description().startsWith(Volume.LOCAL) && volumes.isOnOwnStorage(name))
        ? volumes.folderOf(name)
        : Optional.empty();
  }

  /** Hosts that reach a file system by different names may each number its inodes their own way. */
  private static boolean isDisproved(Volume source, Volume here) {
    return source
        .differingMark(here)
        .filter(mark -> !mark.equals(Volume.INODE) || source.sharesAnIdWith(here))
        .isPresent();
  }

  private static String fileName(String path) {
    return RealPath.text(RealPath.followed(path)).replaceFirst(".*/", "");
  }

  /** Returns false if the agent may not write there. */
  private static boolean write(Path token) {
    try {
      Files.write(token, new byte[] {'\n'}, CREATE, WRITE, NOFOLLOW_LINKS);
      FileTime at = Files.getLastModifiedTime(token);
      CompletableFuture.delayedExecutor(
              LIFE.toSeconds(), TimeUnit.SECONDS, Thread.ofPlatform().daemon()::start)
          .execute(() -> removeUpTo(token, at));
      return true;
    } catch (IOException e) {
      LOG.debug("cannot write the token {}", token, e);
      return false;
    }
  }

  /** It also takes the older tokens beside this one, which agents that have ended left behind. */
  private static void removeUpTo(Path token, FileTime time) {
    try (DirectoryStream<Path> all =
        Files.newDirectoryStream(token.resolveSibling("."), PREFIX + "*")) {
      for (Path other : all) {
        if (Files.getLastModifiedTime(other, NOFOLLOW_LINKS).compareTo(time) <= 0) {
          remove(other);
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot remove the tokens beside {}", token, e);
    }
  }

  private static void remove(Path token) {
    try {
      Files.deleteIfExists(token);
    } catch (IOException leftToItsWriter) {
      LOG.debug("cannot remove the token {}", token, leftToItsWriter);
    }
  }
}
