package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.storage.Machine;
import waves.control.guests.ImageUses;
import waves.control.proto.DeleteDisks;
import waves.control.proto.SetAside;

final class ShelfTest {
  private static final ImageUsage.Judge ALL_FREE =
      images -> Maps.toMap(images, _ -> ImageUses.FREE);

  @Test
  void theNotesOfAnEarlierReleaseAreRead(@TempDir Path folder) throws IOException {
    var shelf = new Shelf(new Folders(Map.of("", folder), "a"));
    Path hidden = Files.createDirectories(folder.resolve(".waves/a-ca978112ca1b"));
    Path image = Files.createFile(hidden.resolve("aside-a-ca978112ca1b-2.0"));
    Files.writeString(
        Path.of(image + ".json"),
        """
        {"vm":"a","attempt":2,"store":"","from":"/a","inode":7,"to":"%s","most_bytes":9}
        """
            .formatted(image));
    Path seed = Files.createFile(hidden.resolve("seed-a-ca978112ca1b-2.0"));
    Files.writeString(
        hidden.resolve("seed-a-ca978112ca1b-2.json"),
        """
        {"images":[{"vm":"a","transfer":2,"file":"%s","store":"","format":"raw","size_bytes":9}],
         "checkpoint":"","filled_to":0,"lent_to":0,"places":["/a"]}
        """
            .formatted(seed));
    DiskMoves.Known ofAnotherVm = (vm, transfer) -> vm.equals("b") && transfer == 2;
    assertThat(shelf.list("", ofAnotherVm))
        .extracting(aside -> Path.of(aside.getPath()))
        .containsExactly(image, seed);
    DeleteDisks order = DeleteDisks.newBuilder().setVm("a").setAttempt(2).build();
    var _ =
        shelf.delete(order, "", ofAnotherVm, ALL_FREE.of(shelf.subjectsOf(order, "", ofAnotherVm)));
    assertThat(hidden).isEmptyDirectory();
  }

  @Test
  void anAttemptWithTheNumberOfAnEarlierOneSetsItsImageAsideToo(@TempDir Path folder)
      throws IOException {
    var shelf = new Shelf(new Folders(Map.of("", folder), "a"));
    Path image = folder.resolve("image");
    for (String content : List.of("first", "second")) {
      shelf.expect("vm", 2, 0, "", Files.writeString(image, content).toString(), Long.MAX_VALUE);
      assertThat(shelf.take("vm", 2, List.of(""), ALL_FREE, Shelf.Watch.UNBROKEN)).isFalse();
      assertThat(image).doesNotExist();
    }
    assertThat(shelf.list("", (_, _) -> true))
        .extracting(aside -> Files.readString(Path.of(aside.getPath())))
        .containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void anImageIsKeptIfItsHostHasRebootedSinceItsMoveBegan(@TempDir Path folder) throws IOException {
    var shelf = new Shelf(new Folders(Map.of("", folder), "a"));
    shelf.expect("vm", 2, 0, "", Files.createFile(folder.resolve("image")).toString(), 1);
    for (Path note : shelf.notes("vm", 2, List.of("")).keySet()) {
      Files.writeString(note, Files.readString(note).replace(Machine.bootId(), "an earlier boot"));
    }
    assertThat(shelf.take("vm", 2, List.of(""), ALL_FREE, Shelf.Watch.RESTARTED)).isFalse();
    assertThat(shelf.list("", (_, _) -> true)).singleElement().matches(SetAside::getKept);
  }

  /** A folder in the place of its trial file closes the target's folder even to root. */
  @Test
  void aLinkIsSetAsideThoughItsTargetCannotBe(@TempDir Path folder) throws IOException {
    var shelf = new Shelf(new Folders(Map.of("", folder), "a"));
    Path closed = folder.resolve("closed");
    Files.createDirectories(shelf.folders().hiddenIn(closed, "trial-" + Folders.key("vm")));
    Path target = Files.createFile(closed.resolve("target"));
    shelf.expect(
        "vm", 2, 0, "", Files.createSymbolicLink(folder.resolve("image"), target).toString(), 1);
    assertThat(shelf.take("vm", 2, List.of(""), ALL_FREE, Shelf.Watch.UNBROKEN)).isFalse();
    assertThat(folder.resolve("image")).doesNotExist();
    assertThat(target).exists();
  }
}
