package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.GuestDefinition;
import waves.net.PackedDefinitions;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.raft.DefinitionFolder;

class DefinitionStoreTest {
  @TempDir Path folder;
  private long nowMs = 1_000;

  /** A new one each time, as after a restart. */
  private DefinitionStore store() {
    return new DefinitionStore(
        new DefinitionFolder(folder.resolve("kept")), Runnable::run, () -> nowMs);
  }

  private void report(String host, String vm, String xml) throws IOException {
    var one = GuestDefinition.newBuilder().setVm(vm).setXml(xml).setSeenEpochMs(nowMs++).build();
    store().heard(host, PackedDefinitions.pack(List.of(one)));
  }

  @Test
  void aGuestThatItsRebootedHostNoLongerHasIsKeptForAMonth() throws IOException {
    report("a-1", "mail", "<mail/>");
    report("a-1", "wiki", "<wiki/>");
    assertThat(store().find("mail"))
        .containsExactly(new VmDefinition("mail", "a-1", 1_000, false, false, "<mail/>"));

    nowMs += Duration.ofDays(31).toMillis();
    report("a-1", "wiki", "<wiki/>");
    assertThat(store().find("mail")).isEmpty();
    assertThat(store().find("wiki")).extracting(VmDefinition::seenEpochMs).containsExactly(1_001L);
  }

  @Test
  void theOwnersLatestDefinitionOutranksALaterLeftover() throws IOException {
    report("a-1", "mail", "<first/>");
    report("a-1", "mail", "<edited/>");
    report("../b-1", "mail", "<leftover/>");

    List<VmDefinition> found = store().find("mail");
    assertThat(VmDefinition.best(found, "a-1").orElseThrow().xml()).isEqualTo("<edited/>");
    assertThat(VmDefinition.best(found, null).orElseThrow().host()).isEqualTo("../b-1");
    assertThat(Files.getPosixFilePermissions(folder.resolve("kept")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void anOversizedReportLosesNothingAndADamagedFileIsReplaced() throws IOException {
    report("a-1", "mail", "<mail/>");
    report("a-1", "mail", " ".repeat(PackedDefinitions.MOST_UNPACKED_BYTES));
    assertThat(store().find("mail")).extracting(VmDefinition::xml).containsExactly("<mail/>");

    Files.writeString(MoreFiles.listFiles(folder.resolve("kept")).getFirst(), "damaged");
    assertThat(store().find("mail")).isEmpty();
    report("a-1", "mail", "<again/>");
    assertThat(store().find("mail")).extracting(VmDefinition::xml).containsExactly("<again/>");
  }

  @Test
  void aPeersFileAddsWhatIsMissingAndUndoesNoReport() throws Exception {
    report("a-1", "mail", "<mail/>");
    report("a-1", "wiki", "<old/>");
    Path file = new DefinitionFolder(folder.resolve("kept")).fileOf("a-1");
    ByteString ofPeer = ByteString.copyFrom(Files.readAllBytes(file));
    List<VmDefinition> mail = store().find("mail");
    List<VmDefinition> wiki = store().find("wiki");

    Files.delete(file);
    store().heardFromPeer(ofPeer);
    assertThat(store().find("wiki")).isEqualTo(wiki);

    Files.delete(file);
    report("a-1", "wiki", "<new/>");
    store().heardFromPeer(ofPeer);
    assertThat(store().find("wiki")).extracting(VmDefinition::xml).containsExactly("<new/>");
    assertThat(store().find("mail")).isEqualTo(mail).hasSize(1);
  }

  @Test
  void aPeersLaterFileReplacesWhatThisSchedulerHadBeforeItWasDown() throws Exception {
    Path file = new DefinitionFolder(folder.resolve("kept")).fileOf("a-1");
    report("a-1", "mail", "<old/>");
    byte[] earlier = Files.readAllBytes(file);
    report("a-1", "mail", "<new/>");
    byte[] later = Files.readAllBytes(file);

    Files.write(file, earlier);
    store().heardFromPeer(ByteString.copyFrom(later));
    store().heardFromPeer(ByteString.copyFrom(earlier));

    assertThat(store().find("mail")).extracting(VmDefinition::xml).containsExactly("<new/>");
  }
}
