package waves.report;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Exclude;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Night;
import waves.scheduler.api.ReadToken;
import waves.scheduler.view.EvacuationReport;
import waves.site.Host;
import waves.site.Json;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Vm;
import waves.world.generate.Generator;

/** The page in a real browser, from a file and from real schedulers. */
class PageIT {
  private static final String NAMES = "#vms td:first-child";
  private static final String MARKUP = "img, s, u, main i:not(.key), b b, button b";
  private static final String SAFE = "Safe to power off in <s>old: idle";
  private static final String UNKNOWN = "Unknown in <s>old, so leave on: idle";

  @TempDir Path folder;

  @Test
  void aSavedPageShowsNamesAsText() throws IOException {
    try (var browser = new Browser()) {
      browser.open(saved(OddNames.site()));

      assertThat(browser.texts("h1")).containsExactly("Does not fit");
      assertThat(browser.texts(NAMES)).startsWith(OddNames.BLOCKED).containsAll(OddNames.VMS);
      assertThat(browser.texts("#route")).containsExactly("<s>old → new");
      assertThat(browser.texts("#trunk h2").getFirst()).startsWith("<u>link");
      assertThat(browser.texts("#notices code")).anyMatch(code -> code.startsWith("waves limits"));
      assertThat(browser.texts(MARKUP)).isEmpty();
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void aLargeHallIsSearchedAndSortedAPageAtATime() throws IOException {
    Site site = Generator.hall(9000, 1).site();
    String last = site.moving().getLast().name();
    try (var browser = new Browser()) {
      browser.open(saved(site));
      assertThat(browser.texts(NAMES)).hasSize(20);
      assertThat(browser.texts("#burn-down svg, #trunk svg, #racks svg, #waves svg")).hasSize(4);

      browser.find("#vms th button").click();
      assertThat(browser.texts(NAMES))
          .isEqualTo(site.moving().stream().map(Vm::name).sorted().limit(20).toList());
      browser.find("#vms th button").click();
      assertThat(browser.texts(NAMES)).startsWith(last);

      browser.find("#search").sendKeys(site.moving().get(4321).name());
      assertThat(browser.texts(NAMES)).containsExactly(site.moving().get(4321).name());

      browser.find(".tile").click();
      String rack = site.hosts().getFirst().rackKey();
      List<String> hosts =
          site.hosts().stream()
              .filter(host -> host.rackKey().equals(rack))
              .map(Host::name)
              .toList();
      long inRack = site.vms().stream().filter(vm -> hosts.contains(vm.host())).count();
      assertThat(browser.texts("#vms h2")).containsExactly(inRack + " of 9,000 VMs match");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void theLivePageOutlivesItsServerAndCallsNoRackSafeOnOldNews() throws Exception {
    var dispatcher = new StillDispatcher(60, Map.of(OddNames.BLOCKED, "no room"));
    try (var browser = new Browser();
        var cluster = new LocalCluster(folder, 3).startAll(_ -> dispatcher);
        ApiClient client = cluster.client(OPERATOR);
        var _ = new IdleAgent(cluster, "spare", List.of())) {
      client.evacuate(OddNames.site());
      String leader = client.status().leader();
      String origin = "https://" + cluster.file.scheduler(leader).api();
      assertThat(sharedWith(cluster, origin, origin)).containsExactly(origin);
      assertThat(sharedWith(cluster, origin, "https://elsewhere.invalid")).isEmpty();

      browser.open(origin + "/#token=" + ReadToken.issue(cluster.credentials(VIEWER), 1));
      browser.awaitText("#refusal", text -> text.contains("expired"));
      assertThat(browser.address()).isEqualTo(origin + "/");
      long expires = System.currentTimeMillis() + 3_600_000;
      String token = ReadToken.issue(cluster.credentials(VIEWER), expires);
      String printed = "$ waves token\n%s\n\n(Open any scheduler, such as %s/, and paste it.)\n";
      browser.paste("#token", printed.formatted(token, origin));
      browser.awaitText(".rack-list", SAFE::equals);
      assertThat(browser.texts(NAMES)).containsAll(OddNames.VMS);
      assertThat(browser.texts("#notices code"))
          .containsExactly(
              "waves resolve --host-off HOST", "waves definition VM", "waves limits x");
      assertThat(browser.texts("#notices p"))
          .anyMatch(text -> text.contains("agent of =from does not"));
      assertThat(browser.texts(MARKUP)).isEmpty();

      cluster.stop(leader);
      client.cancel(List.of("=1+1"));
      client.command(Command.newBuilder().setSetPaused(true));
      browser.awaitText("#vms .chip", "cancelled"::equals);
      browser.awaitText("h1", text -> text.startsWith("Paused"));
      assertThat(browser.texts("#log td:nth-child(2)")).containsExactly("olga", "olga", "olga");
      browser.awaitText(".rack-list", SAFE::equals);

      cluster.stop(client.status().leader());
      browser.awaitText("#stale", text -> text.startsWith("Out of date"));
      assertThat(browser.texts(".rack-list")).containsExactly(UNKNOWN);
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void aSelectedCommandOutlastsRefreshesThatMoveItsRowAndLongNamesCanBeRead() throws Exception {
    Site hall = Generator.hall(18, 1).site();
    String name = "a-very-long-name-".repeat(8);
    List<Vm> vms = new ArrayList<>(hall.moving());
    vms.add(
        new Vm(name, vms.getFirst().host(), 1 << 20, 1, "", "", "", 0.3, 0, null, null, List.of()));
    try (var browser = new Browser();
        var cluster = new LocalCluster(folder, 1).startAll(_ -> new StillDispatcher(60, Map.of()));
        ApiClient client = cluster.client(OPERATOR)) {
      client.evacuate(hall.withVms(vms));
      client.cancel(List.of(name));
      openLive(browser, cluster);
      browser.awaitText(NAMES, name::equals);
      assertThat(browser.texts(NAMES)).startsWith(name);
      assertThat(browser.cut("#vms td, #vms td > div")).isEmpty();

      browser.find("#vms code").click();
      assertThat(browser.selection()).isEqualTo("waves move " + name);
      String other = vms.getFirst().name();
      var exclude = Exclude.newBuilder().addVms(other).setExcluded(true);
      client.command(Command.newBuilder().setExclude(exclude));
      browser.awaitText("#vms .chip", "excluded"::equals);
      assertThat(browser.texts(NAMES)).startsWith(other);
      assertThat(browser.selection()).isEqualTo("waves move " + name);
      assertThat(browser.texts("#notices .chip")).contains("cancelled", "excluded");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void anAnswerThatWasHeldUpCallsNoRackSafeAndDoesNotPutOffTheVms() throws Exception {
    try (var browser = new Browser();
        var cluster = new LocalCluster(folder, 1).startAll(_ -> new StillDispatcher(60, Map.of()));
        ApiClient client = cluster.client(OPERATOR);
        var _ = new IdleAgent(cluster, "spare", List.of())) {
      client.evacuate(OddNames.site());
      openLive(browser, cluster);
      browser.awaitText(".rack-list", SAFE::equals);
      // The page's clock leaps an hour, and then another while the body of one answer arrives.
      String seen =
          browser.run(
              """
              const [realFetch, realNow] = [fetch, Date.now];
              let racks;
              Date.now = () => realNow() + 3600e3;
              fetch = async (url, options) => {
                if (racks) done(racks + ", then " + new URL(url).search);
                const answer = await realFetch(url, options);
                const body = await answer.json();
                answer.json = () => {
                  Date.now = () => realNow() + 7200e3;
                  setTimeout(() => (racks = document.querySelector(".rack-list").textContent));
                  return body;
                };
                return answer;
              };
              """);
      assertThat(seen).isEqualTo(UNKNOWN + ", then ?vms=true");
    }
  }

  @Test
  void aRackListsTheVmThatCameBackToItAndNamesKeepTheirSpaces() throws IOException {
    String name = "SQL  Server\u00a02";
    String fix = Shell.command("waves move", name);
    String night =
        """
        {"status": {"state": "DONE", "epoch_ms": 30000, "from_hall": "a", "to_hall": "b",
          "vms": {"due": 1, "moved": 1, "staying": 1}, "links": [],
          "racks": {"reserved": [], "safe_on_word": []},
          "hosts": {"cordoned": [], "unlisted": [], "silent_guests": [], "strays": [],
            "failing": [], "slow": []},
          "failed_programs": [], "stopped": [], "moving": [], "splits": [], "warnings": [],
          "waiting": [], "gone": []},
         "vms": [{"vm": %s, "state": "MOVED", "hall": "a", "home": "a-1", "host": "a-2",
           "app": "", "group": "", "reason": "It was moved back.", "fix": %s, "pause_s": 0}],
         "hosts": [{"host": "a-1", "hall": "a", "rack": "first", "state": "EMPTY"},
           {"host": "a-2", "hall": "a", "rack": "second", "state": "OCCUPIED", "vms": 1}],
         "usage": [], "actions": []}
        """
            .formatted(Json.pretty(name), Json.pretty(fix));
    Report report = EvacuationReport.of(Json.MAPPER.readValue(night, Night.class));
    try (var browser = new Browser()) {
      browser.open(ReportFiles.write(report, folder).toUri().toString());
      var softly = new SoftAssertions();
      for (String command : List.of("#notices code", "#vms code")) {
        browser.find(command).click();
        softly.assertThat(browser.selection()).isEqualTo(fix).contains("SQL  Server");
      }
      browser.find(".tile.OCCUPIED").click();
      softly.assertThat(browser.texts(NAMES)).hasSize(1);
      softly.assertAll();
    }
  }

  @Test
  void aRestingPointerFollowsRefreshesAndAClockThatIsSetBackHidesNoOutage() throws Exception {
    try (var browser = new Browser();
        var cluster = new LocalCluster(folder, 1).startAll(_ -> new StillDispatcher(60, Map.of()));
        ApiClient client = cluster.client(OPERATOR);
        var _ = new IdleAgent(cluster, "spare", List.of())) {
      client.evacuate(OddNames.site());
      client.command(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("spare")));
      openLive(browser, cluster);
      browser.awaitText(".rack-list", SAFE::equals);
      browser.awaitText("#drains", text -> text.contains("empty: spare"));
      var softly = new SoftAssertions();

      browser.mouse().clickAndHold(browser.find(".tile.SAFE")).perform();
      String shown = browser.texts("#source").getFirst();
      browser.awaitText("#source", text -> !text.equals(shown));
      browser.mouse().release().perform();
      softly.assertThat(browser.find("#search").getDomProperty("value")).isEqualTo("rack:idle");
      browser.find("#search").sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE);

      browser.mouse().moveToElement(browser.find(".tile.SAFE"), 1, 1).perform();
      assertThat(browser.texts("#tip")).containsExactly("idle in <s>old\n✓ safe");
      browser.run(
          """
          const realNow = Date.now;
          Date.now = () => realNow() - 3600e3;
          fetch = () => Promise.reject(new TypeError("no network"));
          setTimeout(done, 8000);
          """);
      softly.assertThat(browser.texts("#stale")).anyMatch(text -> text.startsWith("Out of date"));
      softly.assertThat(browser.texts("#source").getFirst()).startsWith("Last heard");
      softly.assertThat(browser.texts(".rack-list")).containsExactly(UNKNOWN);
      softly.assertThat(browser.texts("#tip")).noneMatch(text -> text.contains("safe"));
      softly.assertThat(browser.texts("#drains").getFirst()).doesNotContain("empty", "done");
      softly.assertThat(browser.complaints()).isEmpty();
      softly.assertAll();
    }
  }

  @Test
  void aScheduledNightHasItsDatesAndItsRacksTheirHallAndWhatTheyRestOn() throws IOException {
    // Made at noon on 1 March 2030, to start six hours later and end two weeks after that.
    String night =
        """
        {"status": {"state": "SCHEDULED", "epoch_ms": 1898596800000, "from_hall": "east",
          "to_hall": "west", "start_epoch_ms": 1898618400000, "deadline_epoch_ms": 1899806400000,
          "vms": {"due": 2, "waiting": 2}, "links": [],
          "racks": {"reserved": [], "safe_on_word": ["row  2"]},
          "hosts": {"cordoned": ["a  2"], "unlisted": [], "silent_guests": [], "strays": [],
            "failing": [], "slow": []},
          "failed_programs": [], "stopped": [], "moving": [], "splits": [], "warnings": [],
          "waiting": [], "gone": []},
         "vms": [
          {"vm": "web", "state": "WAITING", "hall": "east", "home": "a-1", "host": "a-1",
           "app": "", "group": ""},
          {"vm": "db", "state": "MOVING", "hall": "east", "home": "a-1", "host": "a-1",
           "app": "", "group": ""}],
         "hosts": [{"host": "a-1", "hall": "east", "rack": "Row 1", "state": "OCCUPIED", "vms": 2},
           {"host": "a  2", "hall": "east", "rack": "row  2", "state": "OFF", "off": true}],
         "usage": [], "actions": []}
        """;
    Report report = EvacuationReport.of(Json.MAPPER.readValue(night, Night.class));
    try (var browser = new Browser()) {
      browser.open(ReportFiles.write(report, folder).toUri().toString());
      var softly = new SoftAssertions();
      softly
          .assertThat(browser.texts(".glance .stat"))
          .anyMatch(text -> text.matches("Starts\\d\\d:\\d\\d.*"))
          .anyMatch(text -> text.matches("Deadline.*1[56] Mar.*"));
      softly
          .assertThat(browser.drawn(".rack-list"))
          .isEqualTo("Safe to power off in east only on your word that a host is off: row  2");
      softly.assertThat(browser.drawn("#notices")).contains("a  2");
      for (String query : List.of("rack:Row 1 waiting", "Rack:row 1 web", "waiting RACK: ROW 1")) {
        browser.find("#search").sendKeys(Keys.chord(Keys.CONTROL, "a"), query);
        softly.assertThat(browser.texts(NAMES)).as(query).containsExactly("web");
      }
      softly.assertAll();
    }
  }

  @Test
  void eachRackIsNamedWithItsOwnHallWhateverTheHeadingSays() throws IOException {
    String night =
        """
        {"status": {"state": "DONE", "epoch_ms": 30000, "from_hall": "a", "to_hall": "b",
          "vms": {}, "links": [], "racks": {"reserved": [], "safe_on_word": []},
          "hosts": {"cordoned": [], "unlisted": [], "silent_guests": [], "strays": [],
            "failing": [], "slow": []},
          "drains": [{"name": "old", "hall": "c", "state": "RUNNING", "to_halls": ["b"],
            "hosts": [{"host": "c-1", "stage": "EMPTYING", "shut_off": []},
              {"host": "c-2", "stage": "EMPTY", "shut_off": []}]}],
          "failed_programs": [], "stopped": [], "moving": [], "splits": [], "warnings": [],
          "waiting": [], "gone": []},
         "vms": [],
         "hosts": [{"host": "a-1", "hall": "a", "rack": "r1", "state": "EMPTY"},
           {"host": "a-2", "hall": "a", "rack": "r2", "state": "OCCUPIED", "vms": 1},
           {"host": "b-1", "hall": "b", "rack": "r1", "state": "OCCUPIED", "vms": 4},
           {"host": "c-1", "hall": "c", "rack": "r1", "state": "OCCUPIED", "vms": 1},
           {"host": "c-2", "hall": "c", "rack": "r2", "state": "EMPTY"}],
         "usage": [], "actions": []}
        """;
    ObjectNode report =
        Json.MAPPER.valueToTree(EvacuationReport.of(Json.MAPPER.readValue(night, Night.class)));
    // As the heading of a return from several halls has them.
    report.withObject("heading").put("from_hall", "b, c").put("to_hall", "a");
    try (var browser = new Browser()) {
      browser.open(
          ReportFiles.write(Json.MAPPER.treeToValue(report, Report.class), folder)
              .toUri()
              .toString());
      assertThat(browser.texts(".rack-list"))
          .containsExactly("Safe to power off in a: r1", "Safe to power off in c: r2");
    }
  }

  private static void openLive(Browser browser, LocalCluster cluster) throws IOException {
    String token =
        ReadToken.issue(cluster.credentials(VIEWER), System.currentTimeMillis() + 3_600_000);
    browser.open("https://" + cluster.file.schedulers().getFirst().api() + "/#token=" + token);
  }

  private String saved(Site site) throws IOException {
    return ReportFiles.write(ReportTest.planned(site), folder).toUri().toString();
  }

  /** The origins that a scheduler lets read its report, when a page from this one asks. */
  private static List<String> sharedWith(LocalCluster cluster, String scheduler, String asking)
      throws Exception {
    var tls = cluster.credentials(VIEWER).context(_ -> true);
    var request =
        HttpRequest.newBuilder(URI.create(scheduler + "/v1/report")).header("Origin", asking);
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
      return http.send(request.build(), BodyHandlers.discarding())
          .headers()
          .allValues("Access-Control-Allow-Origin");
    }
  }
}
