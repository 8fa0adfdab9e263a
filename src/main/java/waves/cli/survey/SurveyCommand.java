package waves.cli.survey;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.AcceptUnknown;
import waves.cli.common.Ahead;
import waves.cli.common.Exit;
import waves.cli.common.NewFolder;
import waves.cli.common.Overwrite;
import waves.cli.common.ProgressLine;
import waves.cli.status.StatusText;
import waves.cli.status.SteeringCommand;
import waves.cli.text.PlanText;
import waves.control.leader.seeds.SeedFinding;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command.Builder;
import waves.control.proto.FilesOrigin;
import waves.control.proto.Inventory;
import waves.planner.assessment.Assessment;
import waves.planner.model.Compression;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Paths;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.scheduler.api.WhatIf;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.OnDisk;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.SiteWriter;
import waves.site.Times;
import waves.site.Vm;
import waves.world.DiskLoad;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;
import waves.world.WorldWriter;

@Command(
    name = "survey",
    description = "Give a cluster the inventory, check it and measure. Nothing moves.")
final class SurveyCommand extends SteeringCommand {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int MOST_PATHS_SHOWN = 5;
  private static final int MOST_REASONS_SHOWN = 20;

  /** Longer than the samples of one guest take. */
  private static final int MOST_QUIET_PERIODS = 50;

  @Parameters(paramLabel = "SITE", arity = "0..1", description = "The site's folder.")
  @Nullable Path givenSite;

  @Option(
      names = "--write-site",
      paramLabel = "DIR",
      description = "Only write a new site: what the agents report, under the rules in force.")
  @Nullable Path newSite;

  @Option(
      names = "--link",
      paramLabel = "HALL,HALL,GBPS",
      description =
          "A link of that site, in place of those in force. They are named link-1, link-2 and so"
              + " on.")
  List<String> links = List.of();

  @Option(
      names = "--for",
      paramLabel = "TIME",
      defaultValue = "10m",
      description = "The longest to wait for measurements. Default: ${DEFAULT-VALUE}.")
  String longest;

  @Option(
      names = "--write-lab",
      description = "Write the measurements to SITE/lab, which must not exist, to rehearse with.")
  boolean writeLab;

  @Option(
      names = "--write-traffic",
      paramLabel = "FILE",
      description =
          "Wait for precise flow rates, and write them as a traffic.csv to this new file.")
  @Nullable Path trafficFile;

  @Option(names = "--dry-run", description = "Only show what the files would change.")
  boolean dryRun;

  @Mixin AcceptUnknown acceptUnknown;
  @Mixin Overwrite overwrite;

  /** What a survey found. {@code lab} is where the measurements were written. */
  record Survey(
      List<String> changes,
      List<String> problems,
      List<String> warnings,
      List<VmStatus> coldMoves,
      Paths paths,
      Cpus cpus,
      Measurements measurements,
      TrafficSurvey traffic,
      Assessment plan,
      @Nullable String lab) {}

  /** A site that was written, and the hosts that it lacks. */
  record Written(String site, int vms, int hosts, List<String> unheard) {}

  private Inventory inventory = Inventory.getDefaultInstance();
  private FilesOrigin origin = FilesOrigin.getDefaultInstance();

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (givenSite != null && newSite == null && links.isEmpty()) {
      return survey(client, givenSite);
    } else if (newSite != null
        && givenSite == null
        && !writeLab
        && trafficFile == null
        && !dryRun) {
      return writeSite(client, newSite);
    }
    throw new BadInput(
        "Give either a SITE to survey, or --write-site DIR with its --link options.");
  }

  private int writeSite(ApiClient client, Path folder) throws IOException {
    NewFolder.require(folder);
    LedgerCopy ledger = client.ledger();
    Site inForce = ledger.inForce();
    FoundHosts found = client.found();
    Site site =
        CloudSurvey.complete(
            FoundSite.of(found, inForce, links, spec.commandLine().getErr()::println),
            ledger.cloud());
    SiteWriter.write(site, inForce == null ? 0 : ledger.epochMs(), folder);
    Set<String> listed = site.hosts().stream().map(Host::name).collect(Collectors.toSet());
    List<String> leftOut = found.unheard().stream().filter(host -> !listed.contains(host)).toList();
    var written =
        new Written(folder.toString(), site.vms().size(), site.hosts().size(), found.unheard());
    print(
        written,
        out -> {
          out.printf(
              "%s: %,d VMs on %,d hosts, with %s. Check it, then run: waves survey %1$s%n",
              folder,
              written.vms(),
              written.hosts(),
              inForce == null ? "no declared groups and the usual limits" : "the rules in force");
          if (!leftOut.isEmpty()) {
            out.println("PROBLEM  Left out, as they do not report: " + StatusText.names(leftOut));
          }
          List<String> kept = found.unheard().stream().filter(listed::contains).toList();
          if (!kept.isEmpty()) {
            out.println(
                "PROBLEM  Written as they were last known, as they do not report: "
                    + StatusText.names(kept));
          }
        });
    return found.unheard().isEmpty() ? Exit.OK : Exit.FAILED;
  }

  private int survey(ApiClient client, Path siteDir) throws IOException, InterruptedException {
    // Finds the leader while the files are read.
    new Ahead<>(client::status);
    Site files = SiteReader.read(siteDir, spec.commandLine().getErr()::println);
    double longestS = Times.seconds(longest);
    Path lab = siteDir.resolve("lab");
    if (writeLab) {
      requireNew(lab);
    }
    if (trafficFile != null) {
      requireNew(trafficFile);
    }
    inventory = Inventories.encode(files);
    origin = overwrite.origin(siteDir);
    if (dryRun) {
      return showChanges(client);
    }
    Ack ack = send(client);
    if (!ack.accepted()) {
      print(ack, out -> describe(ack, out));
      return exitStatus(ack);
    }
    if (!ack.message().isEmpty()) {
      spec.commandLine().getErr().println("Note: " + ack.message() + ".");
    }
    printChanges(ack, spec.commandLine().getErr());
    long began = System.nanoTime();
    Measurements measured = measure(client, longestS);
    List<HostStatus> hosts = afterRollCall(client);
    double leftS = longestS - (System.nanoTime() - began) / 1e9;
    SampledFlows sampled =
        trafficFile == null ? client.traffic() : TrafficSurvey.precise(client, leftS);
    Site site = sampled.appliedTo(files);
    if (writeLab) {
      WorldWriter.writeLab(world(site, measured).withSite(files), lab);
    }
    var trying = new Ahead<>(client::paths);
    Cpus cpus = client.cpus();
    // The leader now knows what the destinations lack, and the plan must too.
    Measurements latest = client.measurements();
    var known =
        new Ahead<>(() ->
            new Known(
                client.status(),
                ImmutableList.copyOf(
                    Iterables.concat(
                        client.vms(VmStatus.State.GONE),
                        client.vms(VmStatus.State.UNKNOWN),
                        client.coldMoves())),
                latest));
    Paths paths = trying.get();
    LedgerCopy ledger = client.ledger();
    var planning = new Ahead<>(() -> new WhatIf(ledger, latest, sampled, 0).ofHall(files));
    List<String> problems = problems(files, hosts, known.get());
    addColdMoves(problems, known.get().vms(), cpus);
    problems.addAll(CloudSurvey.problems(ledger.cloud(), known.get().status(), known.get().vms()));
    paths.failures().stream()
        .limit(MOST_PATHS_SHOWN)
        .map(SurveyCommand::words)
        .forEach(problems::add);
    problems.addAll(FitText.problems(cpus));
    if (writeLab) {
      add(
          problems,
          "A rehearsal leaves out disks that have to move, until vms.csv has their disk_gib",
          ledger.vmsWithUnstatedDisks(files));
    }
    add(problems, "No word on what guests need", cpus.unanswered());
    add(
        problems,
        "Upgrade the agent, which is too old to share a stream with others",
        ledger.outdatedAgents());
    add(
        problems,
        "Its disks cannot be copied (see waves disks)",
        ledger.seeds().stream()
            .filter(seed -> seed.failure() != null)
            .map(SeedFinding::vm)
            .toList());
    if (trafficFile != null && sampled.coverage().seenShare() > 0) {
      SiteWriter.writeTraffic(site.traffic(), trafficFile);
    } else if (trafficFile != null) {
      problems.add(
          "No flow between VMs was sampled, so %s was not written.".formatted(trafficFile));
    }
    if (files.stores().stream().anyMatch(store -> !store.movesTo().isEmpty())) {
      MissingParents.notes(ledger.open())
          .forEach(note -> spec.commandLine().getErr().println("Note: " + note));
    }
    Assessment plan = await(planning, files.vms().size());
    List<VmStatus> cold = known.get().vms().stream().filter(vm -> vm.coldMove() != null).toList();
    var survey =
        new Survey(
            ack.changes(),
            problems,
            known.get().status().verdict().caveats().stream()
                .filter(caveat -> caveat.kind() == Verdict.Kind.SCHEDULERS)
                .map(StatusText::detailed)
                .toList(),
            cold,
            paths,
            cpus,
            measured,
            TrafficSurvey.of(sampled, site, plan),
            plan,
            writeLab ? lab.toString() : null);
    print(survey, out -> describe(survey, site, out));
    int answer = acceptUnknown.exitStatus(plan);
    return answer == Exit.OK && !problems.isEmpty() ? Exit.FAILED : answer;
  }

  private int showChanges(ApiClient client) throws IOException {
    Builder command = waves.control.proto.Command.newBuilder();
    ask(command, client);
    command.setUser(cluster.credentials(cluster.cluster()).identity().name());
    Ack ack = WhatIf.tryOut(client.ledger(), command.build());
    print(
        ack,
        out -> {
          if (!ack.accepted()) {
            out.println("The cluster would refuse: " + ack.message() + ".");
            return;
          }
          printChanges(ack, out);
          out.println(
              ack.changes().isEmpty()
                  ? "These files would change nothing that the cluster has been given."
                  : "Nothing was changed. To make these changes, leave out --dry-run.");
        });
    return exitStatus(ack);
  }

  /** The plan of a very large site takes minutes. */
  private static Assessment await(Ahead<Assessment> planning, int vms)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    try (ProgressLine progress = new ProgressLine()) {
      while (!planning.endsWithin(PERIOD)) {
        long seconds = Duration.ofNanos(System.nanoTime() - began).toSeconds();
        progress.update(1, "surveyed; planning %,d VMs, for %d s so far".formatted(vms, seconds));
      }
    }
    return planning.get();
  }

  private static void requireNew(Path path) {
    if (Files.exists(path)) {
      throw new BadInput(path + " exists. Move it away first: a survey overwrites nothing.");
    } else if (!Files.isDirectory(path.toAbsolutePath().resolveSibling("."))) {
      throw new BadInput(path + " is in no folder that exists.");
    }
  }

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setSurvey(inventory).setOrigin(origin);
  }

  /** Waits until all is measured, or no more is coming. */
  private static Measurements measure(ApiClient client, double longestS)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    int most = -1;
    int quiet = 0;
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        Measurements now = client.measurements();
        int guests = fresh(now);
        quiet = guests == most ? quiet + 1 : 0;
        most = guests;
        boolean counted = now.links().stream().allMatch(link -> link.countersAgeS() != null);
        if ((guests >= now.wanted() && counted && now.uncheckedHosts() == 0)
            || quiet >= MOST_QUIET_PERIODS
            || (System.nanoTime() - began) / 1e9 >= longestS) {
          return now;
        }
        progress.update(
            (double) guests / Math.max(1, now.wanted()),
            "%,d of %,d guests measured%s"
                .formatted(
                    guests, now.wanted(), counted ? "" : "; waiting for the links' counters"));
        Thread.sleep(PERIOD);
      }
    }
  }

  /** How many guests this survey has measured. */
  private static int fresh(Measurements measured) {
    return Math.max(0, measured.guests().size() - measured.outdatedGuests());
  }

  /** The hosts, once a new leader has heard each agent or given it up, which takes seconds. */
  private static List<HostStatus> afterRollCall(ApiClient client)
      throws IOException, InterruptedException {
    while (true) {
      List<HostStatus> hosts = client.hosts();
      if (hosts.stream().noneMatch(host -> host.awaited() && !host.connected())) {
        return hosts;
      }
      Thread.sleep(PERIOD);
    }
  }

  /** {@code vms} are those that do not run, or cannot move live. */
  record Known(Status status, List<VmStatus> vms, Measurements measurements) {}

  static List<String> problems(Site files, List<HostStatus> all, Known known) {
    Set<String> listed = files.vms().stream().map(Vm::name).collect(Collectors.toSet());
    Measurements measured = known.measurements();
    List<HostStatus> hosts = all.stream().filter(host -> !host.off()).toList();
    List<String> problems = new ArrayList<>();
    add(
        problems,
        "No agent is connected",
        hosts.stream().filter(host -> !host.connected()).map(HostStatus::host).toList());
    add(
        problems,
        "The hypervisor does not answer",
        hosts.stream()
            .filter(host -> host.connected() && host.overdue())
            .map(HostStatus::host)
            .toList());
    add(
        problems,
        "The agent has no address of its own for a link (--advertise one for each, by its name in"
            + " the files, or describe links that share their routes as one)",
        hosts.stream()
            .filter(host -> !host.unreachableLinks().isEmpty())
            .map(host -> host.host() + " " + host.unreachableLinks())
            .toList());
    add(
        problems,
        "No counters (see the scheduler's --counters)",
        measured.links().stream()
            .filter(link -> link.countersAgeS() == null)
            .map(Status.LinkStatus::link)
            .toList());
    add(
        problems,
        "The link is down",
        measured.links().stream()
            .filter(link -> link.countersAgeS() != null && link.capacityBytesPerS() == 0)
            .map(Status.LinkStatus::link)
            .toList());
    add(
        problems,
        "In the inventory, but not running",
        known.vms().stream()
            .filter(vm -> vm.state() == VmStatus.State.GONE || vm.state() == VmStatus.State.UNKNOWN)
            .map(VmStatus::vm)
            .filter(listed::contains)
            .toList());
    add(problems, "Its rack will not be safe to power off", measured.servedAfterwards());
    add(
        problems,
        "Strays, which will not be moved (see waves status)",
        known.status().hosts().strays().stream()
            .map(stray -> stray.guest() + " on " + stray.host())
            .toList());
    add(
        problems,
        "An agent is or was connected, but hosts.csv lacks its host",
        known.status().hosts().unlisted());
    known.status().hosts().failing().forEach(host -> problems.add(host.reason()));
    if (measured.uncheckedHosts() > 0) {
      problems.add(
          "%,d hosts did not check their guests in time.".formatted(measured.uncheckedHosts()));
    }
    if (fresh(measured) < measured.wanted()) {
      problems.add(
          "%,d guests were not measured. Try a longer --for, then see their agents' logs."
              .formatted(measured.wanted() - fresh(measured)));
    }
    return problems;
  }

  /** A line for each of the first reasons, but for what a misfit's own line says. */
  private static void addColdMoves(List<String> problems, List<VmStatus> vms, Cpus cpus) {
    Set<String> told =
        cpus.misfits().stream()
            .flatMap(misfit -> misfit.vms().stream())
            .collect(Collectors.toSet());
    Map<String, List<String>> byReason = new LinkedHashMap<>();
    for (VmStatus vm : vms) {
      if (vm.coldMove() instanceof VmStatus.ColdMove cold && !told.contains(vm.vm())) {
        boolean shown = byReason.size() < MOST_REASONS_SHOWN || byReason.containsKey(cold.reason());
        byReason.computeIfAbsent(shown ? cold.reason() : "", _ -> new ArrayList<>()).add(vm.vm());
      }
    }
    byReason.forEach((reason, names) ->
        problems.add(
            "Cannot move live (see waves status --cold): %s%s"
                .formatted(StatusText.names(names), reason.isEmpty() ? "" : " (" + reason + ")")));
  }

  private static String words(Paths.Failure path) {
    return "%s cannot reach %s over %s, at %s: %s"
        .formatted(path.source(), path.destination(), path.link(), path.address(), path.error());
  }

  private static void add(List<String> problems, String what, List<String> names) {
    if (!names.isEmpty()) {
      problems.add(what + ": " + StatusText.names(names));
    }
  }

  private static World world(Site site, Measurements measured) {
    Map<String, Long> memory = new HashMap<>();
    site.vms().forEach(vm -> memory.put(vm.name(), vm.memoryBytes()));
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    for (Measurements.Guest guest : measured.guests()) {
      if (guest.compression() instanceof Compression sample) {
        double packed = Math.min(1, sample.packed());
        OnDisk onDisk =
            sample.onDisk() instanceof OnDisk known
                ? new OnDisk(known.share(), Math.clamp(known.packedRest(), 0.001, 1))
                : new OnDisk(0, packed);
        var found = new GuestMemory(packed, sample.coreBytesPerS(), onDisk);
        memories.put(guest.vm(), Steps.constant(found));
      }
      long all = memory.getOrDefault(guest.vm(), 0L);
      long hot = guest.hotBytes() >= 1 ? Math.min(all, Math.round(guest.hotBytes())) : all;
      guests.put(
          guest.vm(),
          Steps.constant(new GuestLoad(guest.dirtyBytesPerS(), hot, guest.tailBytesPerS())));
    }
    Map<String, Steps<LinkLoad>> links = new HashMap<>();
    for (Status.LinkStatus link : measured.links()) {
      if (link.countersAgeS() != null) {
        links.put(
            link.link(),
            Steps.constant(new LinkLoad(link.capacityBytesPerS(), link.tenantBytesPerS())));
      }
    }
    return new World(site, guests, links, site.traffic(), List.of())
        .withMemories(memories)
        .withDisks(diskLoads(site.vms(), measured.guests()));
  }

  /**
   * The measured writes of the disks whose size the files state, since a rehearsal has no others.
   */
  static Map<String, DiskLoad> diskLoads(List<Vm> listed, List<Measurements.Guest> measured) {
    Map<String, Vm> vms = Maps.uniqueIndex(listed, Vm::name);
    Map<String, DiskLoad> disks = new HashMap<>();
    for (Measurements.Guest guest : measured) {
      if (guest.diskWriteBytesPerS() instanceof Double rate
          && vms.get(guest.vm()) instanceof Vm vm
          && vm.disks().bytes() > 0) {
        disks.put(vm.name(), DiskLoad.guessed(vm.withDisks(vm.disks().withWrites(rate))));
      }
    }
    return disks;
  }

  private static void describe(Survey survey, Site site, PrintWriter out) {
    Measurements measured = survey.measurements();
    if (site.hasEvacuation()) {
      out.printf("Measured %,d of %,d guests.%n", fresh(measured), measured.wanted());
    } else {
      out.println("Guests are measured once a drain asks for them.");
    }
    Paths paths = survey.paths();
    out.printf(
        "%,d of %,d paths %s the halls are open.%n",
        paths.tried() - paths.failures().size(),
        paths.tried(),
        site.hasEvacuation() ? "between" : "within and between");
    if (survey.cpus().checked() > 0) {
      out.printf(
          "The destinations were asked about the processors and definitions of %,d guests.%n",
          survey.cpus().checked());
    }
    if (survey.problems().isEmpty()) {
      out.println("Every agent and hypervisor answers.");
    }
    survey.problems().forEach(problem -> out.println("PROBLEM  " + problem));
    survey.warnings().forEach(warning -> out.println("WARNING  " + warning));
    FitText.notes(survey.cpus()).forEach(out::println);
    survey.traffic().print(out);
    StatusText.printLinks(measured.links(), out);
    out.println();
    PlanText.printVerdict(site, survey.plan(), out);
    if (survey.lab() != null) {
      out.printf("%nWrote %s. Rehearse with: waves simulate SITE --out DIR%n", survey.lab());
    }
  }
}
