package waves.cli.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.ledger.LedgerFixture;
import waves.scheduler.api.FoundHosts;
import waves.site.Power;
import waves.site.Site;
import waves.site.SiteChange;
import waves.site.SiteReader;
import waves.site.SiteWriter;
import waves.site.Vm;

class FoundSiteTest {
  @Test
  void aWrittenSiteLeavesCompressionOff(@TempDir Path folder) throws IOException {
    var guest = new FoundHosts.FoundGuest("web", "", 1L << 30, 1, 0, "", Power.ON);
    var host =
        new FoundHosts.FoundHost("h", "hall", "rack", 8L << 30, 4, 1e9, 0, "", List.of(guest));
    SiteWriter.write(
        FoundSite.of(new FoundHosts(List.of(host), List.of()), null, List.of(), _ -> {}), folder);

    assertThat(SiteReader.read(folder).limits().compression()).isFalse();
  }

  @Test
  void anExportKeepsTheRulesInForceAndTakesWhatTheAgentsSee(@TempDir Path folder)
      throws IOException {
    Site inForce = LedgerFixture.SITE;
    var moved = new FoundHosts.FoundGuest("db1", "", 6L << 30, 0, 0, "", Power.ON);
    var booted = new FoundHosts.FoundGuest("web", "", 1L << 30, 1, 0, "", Power.ON);
    var known = new FoundHosts.FoundHost("b1", "", "", 64L << 30, 4, 0, 0, "", List.of(moved));
    var joined =
        new FoundHosts.FoundHost("b3", "new", "r", 8L << 30, 4, 1e9, 0, "", List.of(booted));
    List<String> notes = new ArrayList<>();

    SiteWriter.write(
        FoundSite.of(
            new FoundHosts(List.of(known, joined), List.of("a1")), inForce, List.of(), notes::add),
        1_234_567,
        folder);

    Site written = SiteReader.read(folder);
    assertThat(notes).isEmpty();
    assertThat(SiteReader.exportedEpochMs(folder)).isEqualTo(1_234_567);
    assertThat(SiteChange.ofSettings(inForce, written)).isEmpty();
    assertThat(written.hosts()).containsAll(inForce.hosts()).hasSize(inForce.hosts().size() + 1);
    assertThat(written.vms())
        .contains(inForce.vms().getFirst(), inForce.vms().get(1).on("b1").withMemory(6L << 30))
        .extracting(Vm::name)
        .containsExactly("lone", "db1", "db2", "spare", "web");
  }

  @Test
  void eachHostStatesWhatAnyGuestHasToItself(@TempDir Path folder) throws IOException {
    var guest =
        new FoundHosts.FoundGuest("db", "", 1L << 30, 2, 0, "cpus=2 huge2048k_mib=1024", Power.ON);
    var own =
        new FoundHosts.FoundHost(
            "a",
            "hall",
            "rack",
            8L << 30,
            4,
            1e9,
            0,
            "cpus=4 huge2048k_mib=2048 node0_mib=8192",
            List.of(guest));
    var other =
        new FoundHosts.FoundHost("b", "hall", "rack", 8L << 30, 4, 1e9, 0, "cpus=4", List.of());
    SiteWriter.write(
        FoundSite.of(new FoundHosts(List.of(own, other), List.of()), null, List.of(), _ -> {}),
        folder);

    assertThat(folder.resolve("hosts.csv"))
        .content()
        .contains(",cpus=4 huge2048k_mib=2048\n", ",cpus=4 huge2048k_mib=0\n");
    assertThat(folder.resolve("vms.csv")).content().contains(guest.dedicated());
  }

  @Test
  void aPausedGuestWhoseVcpusAreNotListedIsTakenToHaveOne() {
    var paused = new FoundHosts.FoundGuest("paused", "", 1L << 30, 0, 0, "", Power.ON);
    var host =
        new FoundHosts.FoundHost("h", "hall", "rack", 8L << 30, 4, 1e9, 0, "", List.of(paused));
    List<String> notes = new ArrayList<>();

    Site site = FoundSite.of(new FoundHosts(List.of(host), List.of()), null, List.of(), notes::add);
    assertThat(site.vms()).extracting(Vm::vcpus).containsExactly(1.0);
    assertThat(notes).singleElement().asString().contains("One vCPU is assumed");
  }

  @Test
  void ordinaryMemoryIsCountedWhereSomeHostHasHugePages() {
    var guest = new FoundHosts.FoundGuest("web", "", 1L << 30, 1, 0, "mib=1024", Power.ON);
    var plain =
        new FoundHosts.FoundHost("a", "hall", "rack", 8L << 30, 4, 1e9, 0, "", List.of(guest));
    var paged =
        new FoundHosts.FoundHost(
            "b", "hall", "rack", 8L << 30, 4, 1e9, 0, "huge2048k_mib=6592 mib=1600", List.of());

    Site site =
        FoundSite.of(new FoundHosts(List.of(plain, paged), List.of()), null, List.of(), _ -> {});
    assertThat(site.hosts())
        .map(host -> host.dedicated().toString())
        .containsExactly("", "mib=1500");
    assertThat(site.vms().getFirst().rules().dedicated()).hasToString("mib=1024");
    site = FoundSite.of(new FoundHosts(List.of(plain), List.of()), null, List.of(), _ -> {});
    assertThat(site.vms().getFirst().rules().dedicated()).hasToString("");
  }
}
