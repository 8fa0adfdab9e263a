package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.proto.SetAside;
import waves.site.Json;

/**
 * The images that this host has set aside. Each has a note beside it, which is written before the
 * image is moved, so that any later agent can finish that.
 */
record Shelf(Folders folders) {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
  private static final String NOTE = ".json";

  /**
   * An image that an attempt may leave unused.
   *
   * @param inode tells it from a later file of the same name
   * @param mostBytes that it can take, which for a sparse image is far less than its length
   */
  record Entry(
      String vm, long attempt, String store, String from, long inode, String to, long mostBytes) {}

  /** It changes no image. */
  void expect(String vm, long attempt, int index, String store, Path image, long mostBytes)
      throws IOException {
    Path to = folders.makeHidden(store).resolve(prefix(vm, attempt) + index);
    while (Files.exists(to, LinkOption.NOFOLLOW_LINKS)) { // Wiped schedulers count from 1 again.
      to = Path.of(to + "+");
    }
    Folders.save(
        Path.of(to + NOTE),
        new Entry(vm, attempt, store, image.toString(), inode(image), to.toString(), mostBytes));
  }

  /** Sets aside what was expected of an attempt. */
  void take(String vm, long attempt) throws IOException {
    for (Entry entry : entries(vm, attempt)) {
      Path from = Path.of(entry.from);
      if (!Files.exists(Path.of(entry.to))
          && !Files.notExists(from)
          && inode(from) == entry.inode) {
        Files.move(from, Path.of(entry.to), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(requireNonNull(from.getParent()));
        LOG.info("set aside vm={} attempt={} from={} to={}", vm, attempt, from, entry.to);
      }
    }
    forgetExpected(vm, attempt);
  }

  void forgetExpected(String vm, long attempt) throws IOException {
    for (Entry entry : entries(vm, attempt)) {
      if (Files.notExists(Path.of(entry.to), LinkOption.NOFOLLOW_LINKS)) {
        Files.delete(Path.of(entry.to + NOTE));
      }
    }
  }

  /** An image that is only expected is left, and so is its note. */
  void delete(String vm, long attempt, LongPredicate known) throws IOException {
    for (String store : folders.byStore().keySet()) {
      for (var seed : Seed.forgotten(folders, store, known).entrySet()) {
        List<Seed.Image> images = seed.getValue().images();
        if (images.getFirst().vm().equals(vm) && images.getFirst().transfer() == attempt) {
          for (Seed.Image image : images) {
            Files.deleteIfExists(image.path());
            LOG.info("deleted vm={} transfer={} image={}", vm, attempt, image.file());
          }
          Files.delete(seed.getKey());
        }
      }
    }
    for (Entry entry : entries(vm, attempt)) {
      if (Files.deleteIfExists(Path.of(entry.to))) {
        Files.delete(Path.of(entry.to + NOTE));
        LOG.info("deleted vm={} attempt={} image={}", vm, attempt, entry.to);
      }
    }
  }

  /** A forgotten seed is listed too, with its transfer in place of an attempt. */
  List<SetAside> list(String store, LongPredicate known) throws IOException {
    List<Entry> entries = entriesIn(store, "aside-");
    for (Seed seed : Seed.forgotten(folders, store, known).values()) {
      seed.images()
          .forEach(image ->
              entries.add(
                  new Entry(
                      image.vm(),
                      image.transfer(),
                      image.store(),
                      "",
                      0,
                      image.file(),
                      image.sizeBytes())));
    }
    List<SetAside> all = new ArrayList<>();
    for (Entry entry : entries) {
      if (Files.exists(Path.of(entry.to))) {
        all.add(
            SetAside.newBuilder()
                .setVm(entry.vm)
                .setAttempt(entry.attempt)
                .setPath(entry.to)
                .setBytes(Math.min(entry.mostBytes, Files.size(Path.of(entry.to))))
                .setStore(store)
                .build());
      }
    }
    return all;
  }

  List<Entry> entries(String vm, long attempt) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (String store : folders.byStore().keySet()) {
      entries.addAll(entriesIn(store, prefix(vm, attempt)));
    }
    return entries;
  }

  private List<Entry> entriesIn(String store, String prefix) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path file : folders.hiddenFiles(store, prefix + "*" + NOTE)) {
      entries.add(Json.MAPPER.readValue(Files.readAllBytes(file), Entry.class));
    }
    return entries;
  }

  private static String prefix(String vm, long attempt) {
    return "aside-" + Folders.key(vm) + "-" + attempt + ".";
  }

  private static long inode(Path file) throws IOException {
    return (long) Files.getAttribute(file, "unix:ino");
  }
}
