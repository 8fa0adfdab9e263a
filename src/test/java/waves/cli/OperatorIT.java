package waves.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.cli.common.Exit;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.SiteWriter;
import waves.site.Vm;
import waves.world.WorldReader;

/** The operator's commands against a real scheduler that moves nothing. */
class OperatorIT {
  private static final String SITE = "examples/demo";

  @TempDir Path folder;
  private LocalCluster cluster;
  private Site site;
  private final List<IdleAgent> agents = new ArrayList<>();

  private record Run(int exit, String text) {}

  @BeforeEach
  void start() throws IOException {
    site = SiteReader.read(Path.of(SITE));
    cluster = new LocalCluster(folder, 1).startAll(_ -> new StillDispatcher(60, Map.of()));
  }

  @AfterEach
  void stop() {
    agents.forEach(IdleAgent::close);
    cluster.close();
  }

  @Test
  void theFirstAnswerToAnIdStandsWhateverHasChanged() throws IOException {
    String tight = tight().toString();
    assertThat(run("evacuate", tight, "--id", "no").exit()).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(run("evacuate", SITE, "--id", "no").exit()).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(run("cancel", "--group", "shop", "--id", "early").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(json("status").get("state").asText()).isEqualTo("NO_INVENTORY");

    ok("evacuate", SITE, "--id", "yes");
    assertThat(run("cancel", "--group", "shop", "--id", "early").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("cancel", "--group", "shpo").text()).contains("no affinity group shpo");
    ok("cancel", "--all");
    ok("schedule", "--deadline", "+10s");
    assertThat(ok("evacuate", tight, "--id", "yes"))
        .contains("for 14 VMs")
        .doesNotContain("not fit");
    assertThat(ok("status", "--list", "waiting")).doesNotContain("mail");
  }

  @Test
  void aRefusedPrepareLeavesTheInventoryAlone() throws IOException {
    assertThat(run("pause", "--id", "taken").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("prepare", SITE, "--id", "taken").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(json("status").get("state").asText()).isEqualTo("NO_INVENTORY");

    assertThat(ok("prepare", SITE, "--id", "new")).isEqualTo(ok("prepare", SITE, "--id", "new"));
  }

  @Test
  void aWatchedPreparationAwaitsSilentHostsAndFailsIfItIsEnded() throws IOException {
    var watch = CompletableFuture.supplyAsync(() -> run("prepare", SITE, "--watch"));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> json("disks").hasNonNull("preparing_since_epoch_ms"));
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofSeconds(30))
        .until(() -> !watch.isDone());
    ok("prepare", "--end");
    assertThat(watch.join().exit()).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(watch.join().text()).contains("was ended");
  }

  private Path tight() throws IOException {
    Path tight = folder.resolve("tight");
    var evacuation = new Evacuation("hall-a", "hall-b", 10.0, null);
    SiteWriter.write(
        new Site(site.links(), site.limits(), evacuation, site.hosts(), site.vms(), site.traffic()),
        tight);
    return tight;
  }

  @Test
  void aHallThatWillNotFitNeedsAnywayAndARepeatKeepsTheClock() throws IOException {
    Path tight = tight();

    Run refused = run("evacuate", tight.toString());
    assertThat(refused.exit()).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(refused.text()).contains("Does not fit", "--anyway");
    assertThat(json("status").get("state").asText()).isEqualTo("NO_INVENTORY");

    ok("evacuate", tight.toString(), "--anyway");
    JsonNode first = json("status");
    assertThat(ok("status"))
        .contains("14 held up by SILENT agents", "not until the silent agents answer");
    for (String host : List.of("a-1", "a-2", "a-3")) {
      connect(host);
    }
    assertThat(ok("status"))
        .startsWith("3 HOSTS SILENT")
        .containsPattern("\nDEADLINE (AT RISK|MISSED)")
        .contains("AFTER the deadline");
    ok("evacuate", tight.toString());
    assertThat(json("status").get("deadline_epoch_ms")).isEqualTo(first.get("deadline_epoch_ms"));
    assertThat(json("status").get("acknowledged_epoch_ms"))
        .isEqualTo(first.get("acknowledged_epoch_ms"));
  }

  @Test
  void aStartAfterATrialIsObeyedAndTheCheckCountsFromIt() throws IOException {
    ok("evacuate", SITE, "--host", "a-2");
    assertThat(ok("evacuate", SITE, "--start", "+48h")).contains("nothing moves before");
    JsonNode status = json("status");
    assertThat(status.get("state").asText()).isEqualTo("SCHEDULED");
    assertThat(status.get("deadline_epoch_ms").asLong())
        .isEqualTo(site.evacuation().deadlineEpochMs(status.get("start_epoch_ms").asLong()));

    Run repeat = run("evacuate", SITE, "--start", "+1h");
    assertThat(repeat.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(repeat.text()).contains("waves schedule --start");
  }

  @Test
  void theWayBackIsNotHeldToTheFirstNightsDeadline() throws IOException {
    ok("evacuate", SITE);
    ok("cancel", "--all");
    ok("schedule", "--deadline", "now");
    Path back = folder.resolve("back");
    SiteWriter.write(
        site.withEvacuation(new Evacuation("hall-b", "hall-a", 3600.0, null))
            .withVms(List.of(site.moving().getLast().on("b-1")))
            .withTraffic(List.of()),
        back);
    assertThat(ok("evacuate", back.toString())).doesNotContain("already past");
    JsonNode status = json("status");
    assertThat(status.get("deadline_epoch_ms").asLong())
        .isEqualTo(status.get("acknowledged_epoch_ms").asLong() + 3_600_000);
    assertThat(run("report", "--evacuation", "7").text()).contains("only evacuation 1");
  }

  @Test
  void everyWaitNamesItsReasonAndTheCommandThatEndsIt() throws IOException {
    ok("evacuate", SITE, "--rack", "rack-2", "--start", "+1h");
    assertThat(json("status").at("/vms/due").asInt())
        .as("the rack's 5, and 2 group mates")
        .isEqualTo(7);
    assertThat(ok("why", "mail")).contains("a-3 does not answer").doesNotContain("--host-off");
    connect("a-3");
    assertThat(ok("why", "shop-db"))
        .contains("which holds part of the same group, does not answer");
    assertThat(ok("status"))
        .startsWith("5 HOSTS SILENT")
        .contains("\nDEADLINE AT RISK", "answer; if they do now");
    assertThat(json("status").get("finish_epoch_ms").isNull()).isTrue();
    assertThat(json("status").get("earliest_finish_epoch_ms").isNumber()).isTrue();
    connect("a-1");
    connect("a-2");
    assertThat(ok("why", "mail")).contains("waves schedule --start now");
    ok("schedule", "--start", "now", "--deadline", "+2h");
    ok("pause");
    assertThat(ok("status")).startsWith("PAUSED").contains("Run: waves resume");
    ok("resume");
    assertThat(ok("why", "mail")).contains("It is in wave 2.", "waves move --first mail");
    ok("exclude", "mail");
    assertThat(ok("why", "mail")).contains("waves exclude --undo mail");
    ok("cancel", "--group", "shop");
    assertThat(ok("status", "--list", "cancelled").lines()).hasSize(4);
    assertThat(ok("why", "wiki")).contains("waves move wiki");
    ok("move", "wiki", "--first");
    assertThat(json("status", "wiki").get("due_in").asText()).isEqualTo("hall-b");
    ok("cancel", "--all");
    assertThat(json("status").get("state").asText()).isEqualTo("IDLE");
  }

  @Test
  void settingsShowInStatusAndInTheHistory() throws IOException {
    ok("evacuate", SITE);
    ok("budget", "south", "2");
    ok("cordon", "b-1");
    ok("staging", "shop");
    ok("limits", "mail", "--max-downtime-ms", "900", "--max-throttle-pct", "40");
    assertThat(run("budget", "south", "11").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("pause", "--as", "viewer:vera").text()).contains("may only read");
    assertThat(run("why", "nobody"))
        .isEqualTo(new Run(Exit.BAD_INPUT, "The cluster knows no VM nobody.\n"));

    JsonNode status = json("status");
    assertThat(status.at("/links/1/budget_bytes_per_s").asDouble()).isEqualTo(2.5e8);
    assertThat(status.at("/hosts/cordoned/0").asText()).isEqualTo("b-1");
    assertThat(status.at("/staging_groups/0").asText()).isEqualTo("shop");
    assertThat(ok("status", "mail")).contains("pause 900 ms, throttle 40%");
    ok("limits", "shop-db", "--with-group", "--max-throttle-pct", "7");
    assertThat(ok("status", "shop-cache")).contains("throttle 7%");
    assertThat(ok("history").lines())
        .hasSize(7)
        .allMatch(line -> line.contains("olga"))
        .element(5)
        .asString()
        .contains("REFUSED");
    assertThat(ok("replicas")).startsWith("s0: leader");
  }

  @Test
  void aRackIsSafeOnlyWhileEachOfItsHypervisorsSaysThatItIsEmpty() throws IOException {
    ok("evacuate", SITE);
    connect("a-1", List.of());
    IdleAgent second = connect("a-2", List.of());
    List<Vm> listed = site.vms().stream().filter(vm -> vm.host().matches("a-[12]")).toList();
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> json("status").at("/vms/unknown").asInt() == listed.size());
    assertThat(ok("racks")).containsPattern("rack-1  unknown: a-1 may hold \\d VMs never seen");
    assertThat(ok("status")).contains("UNKNOWN (", "Run: waves resolve --gone ");
    listed.forEach(vm -> ok("resolve", "--gone", vm.name()));
    assertThat(ok("racks"))
        .contains(
            "In hall-a:", "rack-1  safe to power off", "rack-2  occupied: a-3 does not answer");

    var fewer = site.hosts().stream().filter(host -> !host.name().equals("b-3")).toList();
    SiteWriter.write(
        new Site(site.links(), site.limits(), site.evacuation(), fewer, site.vms(), List.of()),
        folder.resolve("fewer"));
    connect("b-3", List.of());
    run("survey", folder.resolve("fewer").toString(), "--for", "0s");
    assertThat(ok("status")).contains("NOT IN THE INVENTORY, so in no rack: b-3");

    Run alive = run("resolve", "--host-off", "a-2");
    assertThat(alive.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(alive.text()).contains("the agent of a-2 still answers");
    assertThat(json("status").at("/hosts/off")).isEmpty();

    second.close();
    await().atMost(Duration.ofSeconds(30)).until(() -> json("status").at("/racks/safe").isEmpty());
    assertThat(ok("racks")).contains("rack-1  unknown: a-2 does not answer");
    ok("resolve", "--host-off", "a-2");
    assertThat(ok("status")).doesNotContain("GONE (");
    assertThat(ok("status", "--list", "gone")).contains(listed.stream().map(Vm::name).toList());
    assertThat(ok("status")).contains("safe to power off: 1 of 2 in hall-a: rack-1");
  }

  @Test
  void aSurveyMovesNothingNamesWhatIsMissingAndOverwritesNoLab() throws IOException {
    Path copy = folder.resolve("site");
    SiteWriter.write(site, copy);
    assertThat(run("survey", copy.toString(), "--for", "0s").text()).contains("a-1, a-2, a-3");
    connect("a-3");
    connect("b-3");
    Run survey = run("survey", copy.toString(), "--for", "0s", "--write-lab");
    assertThat(survey.exit()).isEqualTo(Exit.FAILED);
    assertThat(survey.text())
        .contains(
            "Measured 1 of 14",
            "No agent is connected: a-1, a-2, b-1",
            "No counters",
            "0 of 2 paths",
            "a-3 cannot reach b-3 over south");
    assertThat(json("status").get("state").asText()).isEqualTo("IDLE");
    assertThat(WorldReader.read(copy).guest("mail").at(0).hotBytes()).isEqualTo(1 << 30);

    Files.writeString(copy.resolve("lab/guests.csv"), "mine");
    assertThat(run("survey", copy.toString(), "--write-lab").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(copy.resolve("lab/guests.csv")).hasContent("mine");
  }

  @Test
  @Timeout(60)
  void aWatchedNightThatIsGivenUpEndsInFailureAndPrintsAValueALine() throws Exception {
    var watch =
        CompletableFuture.supplyAsync(() -> run("evacuate", SITE, "--anyway", "--watch", "--json"));
    await().atMost(Duration.ofSeconds(30)).until(() -> json("status").at("/vms/due").asInt() == 14);
    ok("cancel", "--all");

    Run watched = watch.get(20, TimeUnit.SECONDS);
    assertThat(watched.exit()).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(watched.text().lines())
        .hasSizeGreaterThan(1)
        .allMatch(line -> line.matches("\\{\".*}"));
    assertThat(run("status", "mail", "--watch").exit()).isEqualTo(Exit.DOES_NOT_FIT);
  }

  @Test
  void newFilesOutrankOldBudgetsAndLimitsButNotACommands() throws IOException {
    run("survey", SITE, "--for", "0s");
    Path slow = folder.resolve("slow");
    SiteWriter.write(site, slow);
    Path yaml = slow.resolve("site.yaml");
    Files.writeString(
        yaml, Files.readString(yaml).replaceAll("migration_share:.*", "migration_share: 0.001"));
    String strict =
        written(
            "strict",
            site.withVms(site.vms().stream().map(vm -> vm.withLimits(0.001, 0)).toList()));
    for (String files : List.of(slow.toString(), strict)) {
      assertThat(run("evacuate", files).exit()).isEqualTo(Exit.DOES_NOT_FIT);
      assertThat(run("evacuate", files, "--id", "id" + files.length()).exit())
          .isEqualTo(Exit.DOES_NOT_FIT);
    }

    ok("plan", "--accept-unknown", SITE);
    ok("limits", "mail", "--max-downtime-ms", "1");
    assertThat(run("plan", SITE).text()).contains("Does not fit", "mail: ");
  }

  @Test
  void aSurveyNamesTheListedVmsThatDoNotRunAndNoOthers() throws IOException {
    List<Vm> own = site.vms().stream().filter(vm -> vm.host().equals("a-1")).toList();
    String absent = own.getFirst().name();
    run("survey", SITE, "--for", "0s");
    connect("a-1", own.subList(1, own.size()));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> json("status").at("/vms/unknown").asInt() == 1);
    assertThat(run("survey", SITE, "--for", "0s").text()).contains("but not running: " + absent);

    ok("limits", absent, "--max-downtime-ms", "900");
    String fewer = written("fewer", without(absent));
    assertThat(run("survey", fewer, "--for", "0s").text()).doesNotContain("but not running");
  }

  @Test
  void aPlanOfAScheduledNightCountsFromTheStartThatItIsGiven() throws IOException {
    ok("evacuate", SITE, "--start", "+3h");
    Path night = folder.resolve("night");
    ok("plan", "--accept-unknown", SITE, "--start", "2099-01-02T12:00Z", "--out", night.toString());
    assertThat(night.resolve("apps.csv")).content().contains("2099-01-0");
  }

  @Test
  void aPlansReportSaysThatAnExcludedVmStays() throws IOException {
    run("survey", SITE, "--for", "0s");
    ok("exclude", "mail");
    Path night = folder.resolve("night");
    assertThat(ok("plan", "--accept-unknown", SITE, "--out", night.toString()))
        .contains("will not be empty: mail");
    assertThat(night.resolve("report.csv")).content().contains("mail,excluded,");
    assertThat(night.resolve("report.html")).content().contains("1 VM to stay in the hall");
  }

  @Test
  void aPublishedPlanAlsoHoldsForVmsThatTheFilesLack() throws IOException {
    ok("evacuate", SITE, "--start", "+3h");
    String fewer = written("fewer", without("mail"));
    Path plan = folder.resolve("plan.json");
    String printed = ok("plan", "--accept-unknown", fewer, "--json");
    Files.writeString(plan, printed.substring(printed.indexOf('{'), printed.lastIndexOf('}') + 1));

    assertThat(ok("evacuate", fewer, "--like", plan.toString(), "--anyway"))
        .contains("a time for 14 of the 14 VMs");
  }

  @Test
  void aRepeatOfAnEvacuateLikeAPlanIsTakenThoughOneOfItsVmsHasLeft() throws IOException {
    Path plan = folder.resolve("plan.json");
    String printed = ok("plan", "--accept-unknown", SITE, "--json");
    Files.writeString(plan, printed.substring(printed.indexOf('{'), printed.lastIndexOf('}') + 1));
    ok("evacuate", SITE, "--like", plan.toString(), "--anyway", "--id", "night");
    List<Vm> vms =
        site.vms().stream().map(vm -> vm.name().equals("mail") ? vm.on("b-1") : vm).toList();
    String later = written("later", site.withVms(vms));
    run("survey", later, "--for", "0s");

    assertThat(ok("evacuate", later, "--like", plan.toString(), "--anyway", "--id", "night"))
        .contains("13 of the 13 VMs");
  }

  @Test
  void aColdVmPagesOnlyOnceAnEvacuateHasAskedForItsHost() throws Exception {
    String files =
        written(
            "cold",
            site.withVms(
                site.vms().stream()
                    .map(vm -> vm.name().equals("mail") ? vm.withColdMoveReason("has a GPU") : vm)
                    .toList()));
    run("survey", files, "--for", "0s");
    ok("pause");
    assertThat(metrics()).contains("waves_cold_move_vms 1", "waves_cold_move_due_vms 0");
    ok("evacuate", files, "--anyway");
    assertThat(metrics()).contains("waves_cold_move_due_vms 1");
    assertThat(Path.of("packaging/prometheus/alerts.yml"))
        .content()
        .contains("max(waves_cold_move_due_vms) > 0");
  }

  @Test
  @Timeout(120)
  void theWatchTheMetricsAndTheReportShareOneVerdict() throws Exception {
    String empty = written("empty", site.withVms(List.of()).withTraffic(List.of()));
    ok("evacuate", empty, "--anyway");
    for (Host host : site.hosts()) {
      connect(host.name(), List.of());
    }
    assertThat(ok("status", "--watch")).startsWith("Done: ");
    assertThat(json("report").at("/heading/tone").asText()).isEqualTo("GOOD");
    assertThat(metrics())
        .contains(
            "waves_verdict{outcome=\"DONE\"} 1", "waves_verdict_green 1", "waves_racks_safe 2");

    // Only a scrape that asks for listings of its own can notice this.
    agents.getFirst().hang();
    assertThat(metrics())
        .contains(
            "waves_verdict{outcome=\"IN_DOUBT\"} 1", "waves_verdict_green 0", "waves_racks_safe 1");
    assertThat(json("report").at("/heading/tone").asText()).isEqualTo("WARNING");
    Run watched = run("status", "--watch");
    assertThat(watched.exit()).isEqualTo(Exit.FAILED);
    assertThat(watched.text()).contains("1 host of the hall silent: a-1").doesNotContain("Done");
    assertThat(ok("status", "--watch", "--accept-unknown")).contains("Not confirmed");
  }

  @Test
  void anEndlessTimeoutIsTaken() {
    assertThat(ok("status", "--timeout", "999999999d")).contains("No inventory");
  }

  private String metrics() throws Exception {
    var tls = cluster.credentials(LocalCluster.VIEWER).context(_ -> true);
    URI uri = URI.create("https://" + cluster.file.scheduler("s0").api() + "/metrics");
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
      return http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body();
    }
  }

  @Test
  void aSilentSourceMakesTheAnswerNotKnownUntilAScriptAcceptsThat() throws IOException {
    run("survey", SITE, "--for", "0s");
    Run agentless = run("plan", SITE);
    assertThat(agentless.exit()).isEqualTo(Exit.FAILED);
    assertThat(agentless.text()).contains("Not known whether it fits", "has never connected");
    for (Host host : site.hosts()) {
      connect(host.name());
    }
    assertThat(json("plan", SITE).get("answer").asText()).isEqualTo("FITS");

    agents.removeFirst().close();
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> json("status").at("/hosts/connected").asInt() == agents.size());
    // With an id the leader decides too, as it does for a client of the API.
    Run refused = run("evacuate", SITE, "--id", "first", "--json");
    assertThat(refused.exit()).isEqualTo(Exit.FAILED);
    JsonNode outcome = Json.MAPPER.readTree(refused.text());
    assertThat(outcome.at("/ack/not_known").asBoolean()).isTrue();
    assertThat(outcome.at("/plan/unknowns/0/kind").asText()).isEqualTo("SILENT_HOSTS");
    assertThat(json("status").at("/vms/due").asInt()).isZero();

    assertThat(ok("evacuate", SITE, "--accept-unknown")).contains("Not known", "Committed");
  }

  private Site without(String name) {
    return site.withVms(site.vms().stream().filter(vm -> !vm.name().equals(name)).toList())
        .withTraffic(List.of());
  }

  private String written(String name, Site files) throws IOException {
    SiteWriter.write(files, folder.resolve(name));
    return folder.resolve(name).toString();
  }

  private void connect(String host) throws IOException {
    connect(host, site.vms().stream().filter(vm -> vm.host().equals(host)).toList());
  }

  private IdleAgent connect(String host, List<Vm> vms) throws IOException {
    var agent = new IdleAgent(cluster, host, vms);
    agents.add(agent);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> json("status").at("/hosts/connected").asInt() == agents.size());
    return agent;
  }

  private JsonNode json(String... args) throws IOException {
    List<String> all = new ArrayList<>(List.of(args));
    all.add("--json");
    return Json.MAPPER.readTree(ok(all.toArray(String[]::new)));
  }

  private String ok(String... args) {
    Run run = run(args);
    assertThat(run.exit()).as(run.text()).isZero();
    return run.text();
  }

  private Run run(String... args) {
    List<String> all = new ArrayList<>(List.of(args));
    all.add("--cluster=" + cluster.path);
    String[] line = all.toArray(String[]::new);
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    return new Run(Main.commandLine(line).setOut(out).setErr(out).execute(line), text.toString());
  }

  @Test
  void aSiteWithNoEvacuationIsSurveyedDrainedAndReportedOn() throws IOException {
    Path files = folder.resolve("none");
    SiteWriter.write(site.withEvacuation(Evacuation.NONE), files);
    assertThat(run("survey", files.toString(), "--for", "1s").text()).contains("no `evacuate`");
    assertThat(ok("plan", files.toString())).contains("nothing has to move");
    assertThat(run("evacuate", files.toString()).exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("racks").text()).contains("waves drains");
    assertThat(ok("drain", "--host", "a-1")).contains("for 5 VMs");
    assertThat(ok("status")).startsWith("6 HOSTS SILENT").contains("\nDraining");
    assertThat(ok("why", "wiki")).contains("Drain a-1 is to move it");
    assertThat(json("drains").at("/0/left").asInt()).isEqualTo(5);
    assertThat(json("report").at("/drains/0/name").asText()).isEqualTo("a-1");
  }
}
