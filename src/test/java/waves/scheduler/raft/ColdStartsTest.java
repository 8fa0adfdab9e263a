package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Lineage;

/** A disk with a longer log hears of a cold start that compared generation 20 of its id. */
class ColdStartsTest {
  private static final Lineage HEARD =
      Lineage.newBuilder()
          .addColdStarts(
              ColdStart.newBuilder()
                  .setNumber(25)
                  .putGenerations("a", 20)
                  .setLogEnd(Positions.toWire(TermIndex.valueOf(1, 5))))
          .build();

  @TempDir Path folder;

  @Test
  void aDiskThatWasComparedStaysSoundThroughReboots() throws IOException {
    boot(10).takesPart();
    boot(20).takesPart();
    boot(30);

    assertThat(isLeftBehind(boot(40))).isFalse();
  }

  @Test
  void soDoesOneThatWentOnUnderAReleaseWithNoColdStarts() throws IOException {
    Lineage released = Lineage.newBuilder().addFounders(1).putGenerations("a", 20).build();
    Files.write(folder.resolve("identity"), released.toByteArray());

    assertThat(isLeftBehind(boot(30))).isFalse();
  }

  @Test
  void andABackupOfThatDiskAfterAFurtherColdStartUnlessItPassesThat() throws IOException {
    Lineage released = Lineage.newBuilder().addFounders(1).putGenerations("a", 20).build();
    Files.write(folder.resolve("identity"), released.toByteArray());
    Lineage own = boot(50).get();
    Lineage heard =
        HEARD.toBuilder()
            .addColdStarts(
                ColdStart.newBuilder()
                    .setNumber(45)
                    .putGenerations("a", 40)
                    .setLogEnd(Positions.toWire(TermIndex.valueOf(2, 12))))
            .build();

    assertThat(ColdStarts.leftBehind("a", own, TermIndex.valueOf(2, 9), heard)).isFalse();
    assertThat(ColdStarts.leftBehind("a", own, TermIndex.valueOf(2, 13), heard)).isTrue();
  }

  @Test
  void anEarlierDiskIsLeftBehindHoweverOftenItIsStarted() throws IOException {
    boot(10).takesPart();
    boot(30);

    assertThat(isLeftBehind(boot(40))).isTrue();
  }

  private DiskIdentity boot(long generation) throws IOException {
    var disk = new DiskIdentity("a", folder);
    disk.open(false, generation);
    return disk;
  }

  private static boolean isLeftBehind(DiskIdentity disk) {
    return ColdStarts.leftBehind("a", disk.get(), TermIndex.valueOf(2, 9), HEARD);
  }
}
