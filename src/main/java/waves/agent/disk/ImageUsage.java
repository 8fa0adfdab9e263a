package waves.agent.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.SharedImages.Peers;
import waves.agent.storage.Disk;
import waves.control.guests.ImageUses;
import waves.control.proto.AskedImage;
import waves.control.proto.ImageUse;

/**
 * Says whether an image is used, free or unknown. It is the only judge of that: nothing else lets
 * an image be set aside or deleted.
 *
 * <p>Each verdict rests on a reading of this host's guests that began after it was asked for, and
 * for an image of a shared store, on the same from every other host. Whatever fails or takes too
 * long makes it unknown.
 */
final class ImageUsage {
  /** For a caller that holds nothing up. It outlasts the leader's wait for a slow host. */
  static final Duration LONG_PATIENCE = Duration.ofSeconds(70);

  /**
   * An image to be judged.
   *
   * @param image as its store names it on this host
   * @param exceptVm does not count as a user, or is empty
   */
  record Subject(String store, String image, String exceptVm) {}

  /** Gives a verdict for each subject. */
  interface Judge {
    Map<Subject, ImageUse> of(Collection<Subject> subjects) throws IOException;
  }

  private final Folders folders;
  private final Workers.Call<Map<String, GuestImages>> guests;
  private volatile Peers peers =
      (_, images) ->
          CompletableFuture.completedFuture(
              Collections.nCopies(images.size(), ImageUses.unknown("no leader has been heard")));

  /** Those who ask while one reading is under way share the next. */
  private CompletableFuture<?> latest = CompletableFuture.allOf();

  private @Nullable CompletableFuture<ImageUsers> next;

  ImageUsage(Folders folders, Workers.Call<Map<String, GuestImages>> guests) {
    this.folders = folders;
    this.guests = guests;
  }

  void consult(Peers others) {
    peers = others;
  }

  /** It waits for the other hosts for so long, and then for as long again for this one. */
  Judge within(Duration patience) {
    return subjects -> {
      Map<Subject, ImageUse> uses = new HashMap<>(elsewhere(subjects, false, patience));
      if (!subjects.isEmpty()) { // This host's word comes last, so that it is the freshest.
        List<Subject> all = List.copyOf(subjects);
        List<ImageUse> own =
            here(all, patience, (users, one) -> users.use(keysOf(one), one.exceptVm));
        for (int i = 0; i < all.size(); i++) {
          uses.merge(all.get(i), own.get(i), (others, ours) -> ImageUses.both(ours, others));
        }
      }
      return uses;
    };
  }

  private ImageKeys keysOf(Subject subject) throws IOException {
    return ImageKeys.of(folders.images(subject.store, subject.image).realName(subject.image));
  }

  /** Whether the image is some guest's own, on any host: one that it may write or take away. */
  ImageUse useByWriters(Subject subject, Duration patience) throws IOException {
    ImageUse others =
        elsewhere(List.of(subject), true, patience).getOrDefault(subject, ImageUses.FREE);
    ImageUsers before = inMoves(subject.store);
    List<ImageUse> own =
        here(
            List.of(subject),
            patience,
            (users, one) ->
                byWriters(keysOf(one), one.exceptVm, before, users, inMoves(one.store)));
    return ImageUses.both(own.getFirst(), others);
  }

  /** This host's answer to another's question. */
  List<ImageUse> answer(String store, List<AskedImage> images) throws IOException {
    boolean needsMoves = images.stream().anyMatch(AskedImage::getOnlyWriters);
    ImageUsers before =
        needsMoves
            ? Workers.await(Workers.begin(() -> inMoves(store)))
            : new ImageUsers(Map.of(), folders);
    return here(
        images,
        LONG_PATIENCE,
        (users, image) -> {
          ImageKeys keys = ImageKeys.of(store, image.getName(), folders);
          return image.getOnlyWriters()
              ? byWriters(keys, image.getExceptVm(), before, users, inMoves(store))
              : users.use(keys, image.getExceptVm());
        });
  }

  /**
   * An arriving guest's definition appears before the note of its copies goes, and a leaving
   * guest's goes after its notes are made. So the notes are read before the guests and after them.
   */
  private static ImageUse byWriters(ImageKeys image, String exceptVm, ImageUsers... readings) {
    return Stream.of(readings)
        .map(users -> users.useByWriters(image, exceptVm))
        .reduce(ImageUses.FREE, ImageUses::both);
  }

  /**
   * The files of a store that are guests' own though no definition may name them: the copies that
   * are lent to attempts, and the images that are about to be set aside.
   */
  private ImageUsers inMoves(String store) throws IOException {
    ListMultimap<String, Disk> files = ArrayListMultimap.create();
    if (folders.byStore().containsKey(store)) {
      for (SeedNote seed : SeedNote.forgotten(folders, store, (_, _) -> false).values()) {
        for (String place : seed.lentTo() == 0 ? List.<String>of() : seed.places()) {
          files.put(seed.images().getFirst().vm(), Disk.file(place, false));
        }
      }
      for (Shelf.Entry entry : new Shelf(folders).notesIn(store)) {
        if (entry.isInPlace(folders)) {
          files.put(entry.vm(), Disk.file(entry.from(), false));
        }
      }
    }
    return new ImageUsers(Maps.transformValues(Multimaps.asMap(files), GuestImages::new), folders);
  }

  private Map<Subject, ImageUse> elsewhere(
      Collection<Subject> subjects, boolean onlyWriters, Duration patience) throws IOException {
    Map<Subject, ImageUse> uses = new ConcurrentHashMap<>();
    CompletableFuture<?> answered = CompletableFuture.allOf();
    for (var store : Multimaps.asMap(Multimaps.index(subjects, Subject::store)).entrySet()) {
      if (store.getKey().isEmpty()) {
        continue;
      }
      List<Subject> own = store.getValue();
      List<AskedImage> asked = new ArrayList<>();
      for (Subject one : own) {
        uses.put(one, ImageUses.unknown("the other hosts of its store have yet to answer"));
        asked.add(
            AskedImage.newBuilder()
                .setName(folders.images(one.store, one.image).nameOf(one.image))
                .setPath(one.image)
                .setExceptVm(one.exceptVm)
                .setOnlyWriters(onlyWriters)
                .build());
      }
      answered =
          CompletableFuture.allOf(
              answered,
              peers
                  .ask(store.getKey(), asked)
                  .thenAccept(verdicts -> {
                    for (int i = 0; i < own.size(); i++) {
                      uses.put(own.get(i), verdicts.get(i));
                    }
                  }));
    }
    answered.completeOnTimeout(null, patience.toMillis(), MILLISECONDS).join();
    return Map.copyOf(uses);
  }

  private interface Verdict<T> {
    ImageUse on(ImageUsers users, T subject) throws IOException;
  }

  private <T> List<ImageUse> here(List<T> subjects, Duration patience, Verdict<T> verdict) {
    CompletableFuture<ImageUsers> reading = freshReading();
    return Workers.begin(
            () -> {
              ImageUsers users = Workers.await(reading);
              List<ImageUse> uses = new ArrayList<>();
              for (T subject : subjects) {
                uses.add(verdict.on(users, subject));
              }
              return uses;
            })
        .exceptionally(
            failure -> unknown(subjects, "the guests cannot be read: " + Workers.words(failure)))
        .completeOnTimeout(
            unknown(subjects, "the guests have yet to be read"), patience.toMillis(), MILLISECONDS)
        .join();
  }

  private static List<ImageUse> unknown(List<?> subjects, String why) {
    return Collections.nCopies(subjects.size(), ImageUses.unknown(why));
  }

  private synchronized CompletableFuture<ImageUsers> freshReading() {
    if (next instanceof CompletableFuture<ImageUsers> shared) {
      return shared;
    }
    CompletableFuture<?> earlier = latest.exceptionally(_ -> null);
    CompletableFuture<ImageUsers> reading =
        Workers.begin(() -> {
          earlier.join();
          synchronized (this) {
            next = null;
          }
          return new ImageUsers(guests.run(), folders);
        });
    next = reading;
    latest = reading;
    return reading;
  }
}
