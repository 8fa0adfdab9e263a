package waves.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.site.SiteReader;
import waves.site.SiteWriter;
import waves.world.Fault.Action;

/** The demo site moves 100 GiB over links of 25 and 10 Gbps, of which it may use 70%. */
class WorldTest {
  @TempDir Path folder;

  @BeforeEach
  void writeSite() throws IOException {
    SiteWriter.write(SiteReader.read(Path.of("examples/demo")), folder);
    Files.createDirectory(folder.resolve("lab"));
  }

  @Test
  void aGuestBehavesAsGuessedUntilItsFirstRow() throws IOException {
    World world = with("guests.csv", "vm,at_s,dirty_mb_s,hot_gib\nmail,20,9,\nmail,10,7,1\n");
    assertThat(world.guest("mail").at(9.9)).isEqualTo(new GuestLoad(5e6, 4L << 30));
    assertThat(world.guest("mail").at(10)).isEqualTo(new GuestLoad(7e6, 1L << 30));
    assertThat(world.guest("mail").at(20)).isEqualTo(new GuestLoad(9e6, 4L << 30));
    assertThat(world.guest("monitor").at(0).dirtyBytesPerS()).isZero();
  }

  @Test
  void aTailIsReadShrunkAndWrittenAgain() throws IOException {
    World world =
        with("guests.csv", "vm,at_s,dirty_mb_s,hot_gib,tail_mb_s\nmail,0,9,1,2\nmail,8,9,1,\n");
    WorldWriter.write(world.shrink(2), folder.resolve("again"));
    Steps<GuestLoad> mail = WorldReader.read(folder.resolve("again")).guest("mail");
    assertThat(mail.at(3)).isEqualTo(new GuestLoad(9e6, 1L << 29, 2e6));
    assertThat(mail.at(4)).isEqualTo(new GuestLoad(9e6, 1L << 29, 0));
  }

  @Test
  void memoryCompressesFromTheStartUntilALaterRowAndIsShrunkAndWrittenAgain() throws IOException {
    World world = with("memory.csv", "vm,packed,core_mb_s,at_s\nmail,1,1400,8\nmail,0.25,250,\n");
    WorldWriter.write(world.shrink(2), folder.resolve("again"));
    World again = WorldReader.read(folder.resolve("again"));
    assertThat(again.memory("mail", -1)).isEqualTo(new GuestMemory(0.25, 250e6));
    assertThat(again.memory("mail", 4)).isEqualTo(new GuestMemory(1, 1400e6));
    assertThat(again.memory("wiki", 0)).isEqualTo(GuestMemory.INCOMPRESSIBLE);
    assertThatThrownBy(() -> with("memory.csv", "vm,packed,core_mb_s\nmail,0,0\nmale,1,1\n"))
        .hasMessageContainingAll("packed must be", "core_mb_s must be", "male");
  }

  @Test
  void roomIsTheLesserOfTheShareAndWhatTenantsAndChatterLeave() {
    assertThat(new LinkLoad(25 * GBPS, 0).roomBytesPerS(0.7, 5 * GBPS)).isEqualTo(17.5 * GBPS);
    assertThat(new LinkLoad(10 * GBPS, 4 * GBPS).roomBytesPerS(0.7, 2 * GBPS)).isEqualTo(4 * GBPS);
    assertThat(new LinkLoad(10 * GBPS, 4 * GBPS).roomBytesPerS(0.7, 7 * GBPS)).isZero();
    assertThat(new LinkLoad(0, 0).roomBytesPerS(0.7, 0)).isZero();
  }

  @Test
  void cachedCountersKeepTheirPeriodWhenShrunkAndWrittenAgain() throws IOException {
    WorldWriter.write(
        with("counters.csv", "link,refresh_s\nnorth,3\n").shrink(4), folder.resolve("again"));
    assertThat(WorldReader.read(folder.resolve("again")).counterRefreshS())
        .isEqualTo(Map.of("north", 3.0));
    assertThatThrownBy(() -> with("counters.csv", "link,refresh_s\nnorth,-1\nwest,3\n"))
        .hasMessageContaining("refresh_s must be")
        .hasMessageContaining("west");
  }

  @Test
  void defectsAreShrunkWrittenAgainAndChecked() throws IOException {
    WorldWriter.write(
        with("defects.csv", "defect,target,until_s\nunmigratable,mail,40\nmismatched,mail,\n")
            .shrink(4),
        folder.resolve("again"));
    Defects defects = WorldReader.read(folder.resolve("again")).defects();
    assertThat(defects.has(Defects.Kind.UNMIGRATABLE, "mail", 9)).isTrue();
    assertThat(defects.has(Defects.Kind.UNMIGRATABLE, "mail", 10)).isFalse();
    assertThat(defects.has(Defects.Kind.MISMATCHED, "mail", 1e9)).isTrue();
    assertThatThrownBy(() -> with("defects.csv", "defect,target\nno-start,mail\nrusty,mail\n"))
        .hasMessageContainingAll("host", "mail", "rusty");
  }

  @Test
  void theFloorFollowsTheLinks() throws IOException {
    World world = with("links.csv", "link,at_s,gbps,tenant_gbps\nnorth,10,0,0\n");
    assertThat(world.floorS()).isCloseTo(10 + (100 * GIB - 245 * GBPS) / (7 * GBPS), within(1e-6));
    assertThat(world.shrink(10).floorS()).isCloseTo(world.floorS() / 10, within(1e-6));
    assertThat(with("links.csv", "link,at_s,gbps,tenant_gbps\nnorth,1,0,0\nsouth,1,0,0\n").floorS())
        .isInfinite();
  }

  @Test
  void shrinkingLeavesRatesAndTheLengthOfFaults() throws IOException {
    World world = with("faults.csv", "at_s,action,target,for_s\n40,kill,leader,20\n").shrink(4);
    assertThat(world.faults())
        .containsExactly(Fault.of(10, Action.KILL, Fault.Target.of(Fault.Kind.LEADER), 20));
    assertThat(world.guest("mail").at(0)).isEqualTo(new GuestLoad(5e6, 1L << 30));
    assertThat(world.site().limits().maxSplitS()).isEqualTo(150);
    assertThat(world.site().evacuation().withinS()).isEqualTo(75);
  }

  @Test
  void badFaultsAreAllListed() {
    String rows =
        "at_s,action,target\n"
            + "1,melt,leader\n"
            + "2,kill,agent:z\n"
            + "3,cut-halls,leader\n"
            + "4,clock-jump,leader\n";
    assertThatThrownBy(() -> with("faults.csv", rows))
        .hasMessageContainingAll(
            ":2: action \"melt\"",
            ":3: unknown host \"z\"",
            ":4: the action cut-halls",
            ":5: clock-jump needs");
  }

  @Test
  void drawnFaultsCoverEveryActionAndLoseOneDiskAtATime() throws IOException {
    List<Fault> faults = FaultDraw.draw(SiteReader.read(folder), 1, 3000, 8);
    assertThat(faults)
        .extracting(Fault::action)
        .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(Action.KILL_LIBVIRT)));
    double backS = 0;
    for (Fault fault : faults) {
      if (fault.action() == Action.WIPE || fault.action() == Action.REWIND) {
        assertThat(fault.atS()).isGreaterThan(backS);
        backS = fault.atS() + fault.forS();
      }
    }
  }

  private World with(String file, String content) throws IOException {
    Files.writeString(folder.resolve("lab").resolve(file), content);
    return WorldReader.read(folder);
  }

  @Test
  void churnAndCommandsAreShrunkWrittenAgainAndChecked() throws IOException {
    with("commands.csv", "at_s,command\n40,\"drain --host a,b --name 'my drain'\"\n8,pause\n");
    String header = "at_s,action,vm,host,memory_gib,vcpus\n";
    WorldWriter.write(
        with("churn.csv", header + "20,delete,new,,,\n4,create,new,b-1,8,2\n").shrink(4),
        folder.resolve("again"));
    Script script = WorldReader.read(folder.resolve("again")).script();
    assertThat(script.churn())
        .containsExactly(
            new Script.Churn(1, "new", "b-1", 2L << 30, 2), Script.Churn.delete(5, "new"));
    assertThat(script.commands()).extracting(Script.Line::atS).containsExactly(2.0, 10.0);
    assertThat(script.commands().getLast().words())
        .containsExactly("drain", "--host", "a,b", "--name", "my drain");
    assertThatThrownBy(() ->
            with(
                "churn.csv",
                header
                    + "1,create,mail,b-1,1,1\n"
                    + "-1,delete,male,,,\n"
                    + "1,create,x,nowhere,1,1\n"
                    + "1,create,y,b-1,0,1\n"
                    + "1,melt,mail,,,\n"))
        .hasMessageContainingAll(
            "no other has had", "at_s must", "male", "nowhere", "memory_gib must", "melt");
  }
}
