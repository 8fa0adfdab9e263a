package waves.agent.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.disk.ImageUsage.Judge;
import waves.agent.disk.ImageUsage.Subject;
import waves.agent.hypervisor.DiskMoves.Known;
import waves.agent.storage.Disk;
import waves.control.guests.ImageUses;
import waves.control.proto.AskedImage;
import waves.control.proto.DeleteDisks;
import waves.control.proto.ImageUse;
import waves.control.proto.ImageUse.Verdict;
import waves.control.proto.SetAside;

/** The guest {@code golden} has left an image on the store {@code nfs}, which two hosts have. */
final class ImageUsageTest {
  private static final String STORE = "nfs";
  private static final Known ALL = (_, _) -> true;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final GuestImages UNREADABLE = new GuestImages(List.of(), "cannot be read");

  @TempDir Path root;
  private Path image;

  /** The other host mounts the store elsewhere. */
  private Path imageThere;

  private final Map<String, GuestImages> here = new ConcurrentHashMap<>();
  private final Map<String, GuestImages> there = new ConcurrentHashMap<>();
  private Shelf shelf;
  private ImageUsage usage;
  private ImageUsage otherHost;

  @BeforeEach
  void leave() throws IOException {
    Path store = Files.createDirectory(root.resolve("store"));
    Path mount = Files.createSymbolicLink(root.resolve("mount"), store);
    image = Files.writeString(store.resolve("base"), "data");
    imageThere = mount.resolve("base");
    shelf = new Shelf(new Folders(Map.of(STORE, store), "a1"));
    usage = new ImageUsage(shelf.folders(), () -> here);
    otherHost = new ImageUsage(new Folders(Map.of(STORE, mount), "a2"), () -> there);
    usage.consult((name, asked) -> Workers.begin(() -> otherHost.answer(name, asked)));
    shelf.expect("golden", 2, 0, STORE, image.toString(), 4);
  }

  private static GuestImages reads(Path file) {
    return new GuestImages(List.of(Disk.file(file.toString(), true)));
  }

  private boolean waits() throws IOException {
    return waits(usage.within(PATIENCE));
  }

  private boolean waits(Judge judge) throws IOException {
    return shelf.take("golden", 2, List.of(STORE), judge, Shelf.Watch.UNBROKEN);
  }

  private List<SetAside> setAside() throws IOException {
    return shelf.list(STORE, ALL);
  }

  private void delete() throws IOException {
    var order = DeleteDisks.newBuilder().setVm("golden").setAttempt(2).setEvenIfKept(true).build();
    var _ =
        shelf.delete(
            order, STORE, ALL, usage.within(PATIENCE).of(shelf.subjectsOf(order, STORE, ALL)));
  }

  @Test
  void theDefinitionsThatItsOwnVmHasLeftDoNotCount() throws IOException {
    here.put("golden", reads(image));
    there.put("golden", reads(imageThere));
    assertThat(waits()).isFalse();
    assertThat(image).doesNotExist();
    Path aside = Path.of(setAside().getFirst().getPath());
    delete();
    assertThat(aside).doesNotExist();
  }

  @Test
  void anImageOnWhichAnotherHostsGuestRestsKeepsItsNameForGood() throws IOException {
    there.put("clone", reads(imageThere));
    assertThat(waits()).isFalse();
    there.clear();
    assertThat(waits()).isFalse();
    assertThat(image).hasContent("data");
    assertThat(setAside()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImageWaitsWhileAnyGuestCannotBeRead(boolean isHere) throws IOException {
    (isHere ? here : there).put("clone", UNREADABLE);
    assertThat(waits()).isTrue();
    assertThat(image).exists();
    assertThat(setAside()).isEmpty();
    (isHere ? here : there).clear();
    assertThat(waits()).isFalse();
    assertThat(image).doesNotExist();
    assertThat(setAside()).singleElement().matches(aside -> !aside.getKept());
  }

  @Test
  void anImageWaitsWhileTheOtherHostsAreSilentAndALaterAgentTakesItOver() throws IOException {
    usage.consult((_, _) -> new CompletableFuture<>());
    assertThat(waits(usage.within(Duration.ZERO))).isTrue();
    var later = new WaitingImages(shelf);
    later.inherit(STORE);
    var tried = new CompletableFuture<WaitingImages.Left>();
    later.retry(tried::complete, () -> {});
    assertThat(tried.join()).isEqualTo(new WaitingImages.Left("golden", 2, STORE));
  }

  @Test
  void aFailureToReadTheGuestsMakesNothingFree() throws IOException {
    var failing =
        new ImageUsage(
            shelf.folders(),
            () -> {
              throw new IOException("libvirt has gone");
            });
    failing.consult(
        (_, asked) -> completedFuture(Collections.nCopies(asked.size(), ImageUses.FREE)));
    assertThat(waits(failing.within(PATIENCE))).isTrue();
  }

  @Test
  void anImageThatIsWrittenWhileItWaitsIsLeft() throws IOException {
    there.put("clone", UNREADABLE);
    assertThat(waits()).isTrue();
    Files.setLastModifiedTime(image, FileTime.from(Instant.now().plusSeconds(600)));
    there.clear();
    assertThat(waits()).isFalse();
    assertThat(image).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImageThatAGuestMissesUnderItsOldNameIsNotDeleted(boolean isHere) throws IOException {
    assertThat(waits()).isFalse();
    (isHere ? here : there).put("clone", reads(isHere ? image : imageThere));
    delete();
    assertThat(setAside()).singleElement().matches(SetAside::getKept);
  }

  @Test
  void theUsersOfALaterImageOfThatNameDoNotCount() throws IOException {
    assertThat(waits()).isFalse();
    here.put("new", reads(Files.writeString(image, "other data")));
    delete();
    assertThat(setAside()).isEmpty();
    assertThat(image).hasContent("other data");
  }

  @Test
  void nothingIsDeletedWhileAGuestOfAnotherHostCannotBeRead() throws IOException {
    assertThat(waits()).isFalse();
    there.put("clone", UNREADABLE);
    delete();
    assertThat(setAside()).singleElement().matches(aside -> !aside.getKept());
    there.clear();
    delete();
    assertThat(setAside()).isEmpty();
  }

  @Test
  void aHostThatWasNotToldOfTheStoreKnowsTheImageByTheEndOfItsName() throws IOException {
    Path local = Files.createDirectory(root.resolve("local"));
    var untold = new ImageUsage(new Folders(Map.of("", local), "b2"), () -> there);
    List<AskedImage> asked = List.of(AskedImage.newBuilder().setName("base").build());
    there.put("namesake", reads(local.resolve("base")));
    assertThat(untold.answer(STORE, asked)).containsExactly(ImageUses.FREE);
    for (Path name :
        List.of(
            Files.createSymbolicLink(local.resolve("link"), image),
            local.resolve("../mount/base"))) {
      there.put("clone", reads(name));
      assertThat(untold.answer(STORE, asked)).containsExactly(ImageUses.used("clone uses it"));
    }
  }

  @Test
  void theBaseOfASnapshotIsItsGuestsOwnThoughThatDoesNotWriteIt() {
    var snapshot = new GuestImages(List.of(), List.of(Disk.file(image.toString(), false)), "");
    var users = new ImageUsers(Map.of("sibling", snapshot), shelf.folders());
    assertThat(users.writing(ImageKeys.of(image.toString()), "")).isEmpty();
    assertThat(users.owning(ImageKeys.of(image.toString()), "")).contains("sibling");
  }

  @Test
  void aHardLinkOutlastsTheImagesNameButSharesItsWrites() throws IOException {
    Path link = Files.createLink(root.resolve("link"), image);
    here.put("twin", new GuestImages(List.of(Disk.file(link.toString(), false))));
    var subject = new Subject(STORE, image.toString(), "golden");
    assertThat(usage.useByWriters(subject, PATIENCE).getReason()).isEqualTo("twin writes it");
    assertThat(usage.within(PATIENCE).of(List.of(subject))).containsValue(ImageUses.FREE);
  }

  /** Its guest's definition may have gone already. */
  @Test
  void anImageThatIsAboutToBeSetAsideIsNoTemplate() throws IOException {
    AskedImage asked = AskedImage.newBuilder().setName("base").setOnlyWriters(true).build();
    assertThat(usage.answer(STORE, List.of(asked)))
        .map(ImageUse::getVerdict)
        .containsExactly(Verdict.USED);
  }
}
