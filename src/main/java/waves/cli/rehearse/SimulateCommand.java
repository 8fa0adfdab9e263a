package waves.cli.rehearse;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.cli.common.Output;
import waves.cli.common.ProgressLine;
import waves.cli.plan.Like;
import waves.cli.plan.PrepareOption;
import waves.cli.plan.RoundTripOption;
import waves.cli.text.RunReport;
import waves.cli.text.SummaryText;
import waves.control.proto.Evacuate;
import waves.report.ReportFiles;
import waves.simulation.Order;
import waves.simulation.Parts;
import waves.simulation.Policies;
import waves.simulation.ScriptedCommand;
import waves.simulation.Setup;
import waves.simulation.Simulation;
import waves.site.BadInput;
import waves.site.Evacuation;
import waves.site.OwnFile;
import waves.site.Site;
import waves.site.Times;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.FaultDraw;
import waves.world.World;
import waves.world.WorldReader;

@Command(
    name = "simulate",
    description = "Run the whole evacuation on a virtual clock, lab/ and its faults included.")
final class SimulateCommand implements Callable<Integer> {
  private static final Pattern FIXED = Pattern.compile("fixed:([1-9][0-9]{0,5})");
  private static final double MOST_TROUBLE_S = 24 * 3600;
  private static final OwnFile SCHEDULE = new OwnFile("schedule.csv", "at_s,vm,event,host,link,");
  private static final OwnFile SUMMARY = new OwnFile("summary.json", "{\n  \"moved\" : ");

  @Mixin Output output;
  @Mixin RoundTripOption roundTrip;
  @Mixin FlowSampling flowSampling;
  @Mixin Like like;
  @Mixin PrepareOption prepare;

  @Parameters(paramLabel = "SITE", description = "The site's folder.")
  Path siteDir;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where to write the schedule, the summary, the report and the evidence.")
  Path outDir;

  @Option(names = "--seed", paramLabel = "N", description = "One seed gives one run (default 1).")
  long seed = 1;

  @Option(
      names = "--policy",
      paramLabel = "waves|fixed:N",
      description = "fixed:N is a baseline that runs N moves at once and knows no groups.")
  String policy = "waves";

  @Option(
      names = "--order",
      paramLabel = "graph|app|host",
      description = "The order of the moves (default graph).")
  Order order = Order.GRAPH;

  @Option(
      names = "--allow-staging",
      description = "Let a declared group cross in several commits, if it must.")
  boolean allowStaging;

  @Option(
      names = "--shrink",
      paramLabel = "N",
      description =
          "Divide memory, disks, --prepare, the deadline, the split limit and every at_s by N.")
  int shrink = 1;

  @Option(names = "--schedulers", paramLabel = "N", description = "3 (the default) or 5.")
  int schedulers = 3;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Charge for frames and handshakes as a lab run at this scale does.")
  int scale = 1;

  @Option(
      names = "--fault-every",
      paramLabel = "SECONDS",
      description =
          "Add faults drawn from the seed, this far apart on average, and storms in which"
              + " messages are lost, repeated, delayed and reordered.")
  @Nullable Double faultGapS;

  /**
   * For benchmarks: as in {@code bench/lab-night}, the share of the time that agents are frozen.
   */
  @Option(names = "--stall", hidden = true)
  double stalledShare;

  @Option(names = "--together", hidden = true)
  boolean stalledTogether;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (schedulers != 3 && schedulers != 5) {
      throw new BadInput("--schedulers must be 3 or 5");
    }
    if (scale < 1) {
      throw new BadInput("--scale must be 1 or more");
    }
    if (faultGapS != null && !(faultGapS >= 1)) {
      throw new BadInput("--fault-every must be 1 second or more");
    }
    var setup = new Setup(seed, schedulers, shrink, scale, parts()).apart(roundTrip.seconds());
    World world = flowSampling.appliedTo(world());
    Evacuate options = like.request(world.site());
    if (like.file != null && !(policy.equals("waves") && order == Order.GRAPH)) {
      throw new BadInput("--like gives the order, so it goes with no other --policy or --order");
    }
    List<ScriptedCommand> commands = ScriptedCommands.of(world);
    requireOwnFolder();
    Summary summary;
    Path page;
    try (var record = new SimulationRecord(world, outDir)) {
      List<Event> evidence = simulate(world, setup, options, commands, record);
      record.write(evidence);
      var night = new RunEvidence(world, List.of(evidence));
      summary = Audit.judge(night);
      page = ReportFiles.write(RunReport.of(night, summary), outDir);
    }
    summary.write(outDir);
    output.print(summary, out -> SummaryText.print(summary, out));
    if (!world.site().namesEveryMtu()) {
      System.err.println(
          "Packet headers are not counted where site.yaml names no mtu. At 1,500 they add 8%.");
    }
    System.err.println("The report is " + page);
    return SummaryText.exitStatus(summary);
  }

  private Parts parts() {
    Matcher fixed = FIXED.matcher(policy);
    if (fixed.matches()) {
      return Policies.fixed(Integer.parseInt(fixed.group(1)), order);
    }
    if (!policy.equals("waves")) {
      throw new BadInput("--policy must be waves, or fixed:N with N from 1, such as fixed:12");
    }
    return Policies.waves(order);
  }

  private World world() throws IOException {
    World world =
        WorldReader.read(siteDir, output.spec.commandLine().getErr()::println).shrink(shrink);
    if (faultGapS != null) {
      List<Fault> faults = new ArrayList<>(world.faults());
      faults.addAll(FaultDraw.draw(world.site(), seed, troubleS(world), faultGapS));
      world = world.withFaults(faults);
    }
    long nowMs = System.currentTimeMillis();
    Evacuation evacuation = world.site().evacuation().countedFrom(nowMs);
    List<Vm> vms =
        world.site().vms().stream()
            .map(vm -> vm.withRules(vm.rules().countedFrom(nowMs, 1)))
            .toList();
    Site site = world.site().withEvacuation(evacuation).withVms(vms);
    return world.withSite(allowStaging || !policy.equals("waves") ? site.withStaging() : site);
  }

  /** Drawn faults begin until the floor or the last command, and then the hall is left in peace. */
  private static double troubleS(World world) {
    return Math.min(Math.max(world.floorS(), world.script().lastS()), MOST_TROUBLE_S);
  }

  /** Only an earlier simulation's files may be replaced. */
  private void requireOwnFolder() throws IOException {
    Path copy = outDir.resolve(Audit.SITE_FOLDER);
    boolean taken = Files.exists(copy) || Files.exists(outDir.resolve(EvidenceFiles.FOLDER));
    boolean simulated =
        Files.exists(SCHEDULE.in(outDir))
            && Files.exists(EvidenceFiles.of(outDir, Simulation.WITNESS));
    if (taken && !simulated) {
      throw new BadInput(
          outDir + " holds a site or evidence that no simulation wrote; give another --out folder");
    }
    if (Files.exists(copy) && Files.isSameFile(copy, siteDir)) {
      throw new BadInput(outDir + " holds this site; give another --out folder");
    }
    Path summary = SUMMARY.in(outDir);
    ReportFiles.delete(outDir);
    Files.deleteIfExists(summary);
    Files.createDirectories(outDir);
  }

  private List<Event> simulate(
      World world,
      Setup setup,
      Evacuate options,
      List<ScriptedCommand> commands,
      SimulationRecord record)
      throws IOException {
    int vms = world.site().moving().size();
    try (Writer schedule = Files.newBufferedWriter(SCHEDULE.in(outDir));
        var progress = new ProgressLine()) {
      var simulation = new Simulation(world, setup, schedule);
      simulation.script(commands, progress::note);
      if (stalledShare > 0) {
        simulation.stall(stalledShare, stalledTogether);
      }
      if (faultGapS != null) {
        simulation.troubleNetwork(troubleS(world), 3 * faultGapS);
      }
      double prepareS = prepare.seconds(world.site()) / shrink;
      if (prepareS > 0) {
        simulation.prepare(
            prepareS,
            doneS -> {
              record.follow(simulation.evidence());
              progress.update(doneS / prepareS, () -> "Disks seeded for " + Times.words(doneS));
            });
      }
      return simulation.run(
          options,
          (nightS, left) -> {
            record.follow(simulation.evidence());
            progress.update(
                1 - (double) left / vms,
                () ->
                    "%d of %d VMs moved after %s".formatted(vms - left, vms, Times.words(nightS)));
          });
    }
  }
}
