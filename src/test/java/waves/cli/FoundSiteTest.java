package waves.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.scheduler.api.FoundHosts;
import waves.site.Site;
import waves.site.Vm;

class FoundSiteTest {
  @Test
  void aPausedGuestWhoseVcpusAreNotListedIsTakenToHaveOne() {
    var paused = new FoundHosts.FoundGuest("paused", "", 1L << 30, 0, 0);
    var host = new FoundHosts.FoundHost("h", "hall", "rack", 8L << 30, 4, 1e9, 0, List.of(paused));
    List<String> notes = new ArrayList<>();

    Site site = FoundSite.of(new FoundHosts(List.of(host), List.of()), List.of(), notes::add);
    assertThat(site.vms()).extracting(Vm::vcpus).containsExactly(1.0);
    assertThat(notes).singleElement().asString().contains("One vCPU is assumed");
  }
}
