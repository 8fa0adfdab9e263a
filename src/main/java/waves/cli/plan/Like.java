package waves.cli.plan;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import waves.control.proto.Evacuate;
import waves.control.proto.PublishedMove;
import waves.planner.cost.Backlog;
import waves.planner.work.Goal;
import waves.scheduler.api.WhatIf;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Json;
import waves.site.Problems;
import waves.site.Site;

/** The option that makes a night follow a plan which was published earlier. */
public final class Like {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--like",
      paramLabel = "PLAN",
      description =
          "Keep the order and hosts of an earlier `plan --json`, wherever they still hold.")
  public @Nullable Path file;

  /** A request with the plan's moves, and nothing else. */
  public Evacuate request(Site files) throws IOException {
    return request(files, null);
  }

  /** The same. Where a cluster has the VMs changes only what is said, so a repeat is the same. */
  public Evacuate request(Site files, @Nullable WhatIf cluster) throws IOException {
    if (file == null) {
      return Evacuate.getDefaultInstance();
    }
    Site site = cluster == null ? files : cluster.site(files);
    Set<String> leaving = new HashSet<>();
    site.moving().forEach(vm -> leaving.add(vm.name()));
    Set<String> hosts = new HashSet<>();
    site.hosts().stream()
        .filter(host -> site.evacuation().targets().contains(host.hall()))
        .forEach(host -> hosts.add(host.name()));
    Set<String> listed = new HashSet<>();
    site.vms().forEach(vm -> listed.add(vm.name()));
    List<PublishedMove> all = read(file);
    List<PublishedMove> moves =
        all.stream().filter(move -> leaving.contains(move.getVm())).toList();
    long kept = moves.stream().filter(move -> hosts.contains(move.getHost())).count();
    if (!leaving.isEmpty()
        && all.stream()
            .noneMatch(move -> listed.contains(move.getVm()) && hosts.contains(move.getHost()))) {
      throw new BadInput(
          "%s moves no VM of this site to %s"
              .formatted(file, String.join(" or ", site.evacuation().targets())));
    }
    spec.commandLine()
        .getErr()
        .printf(
            "%s has a time for %,d of the %,d VMs, and a host for %,d.%n",
            file, moves.size(), leaving.size(), kept)
        .flush();
    return Evacuate.newBuilder().addAllLike(all).build();
  }

  /** With no cluster to apply the request, the same work after the plan that it names. */
  static Backlog follow(Backlog backlog, Evacuate request) {
    Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
    for (PublishedMove move : request.getLikeList()) {
      goals.computeIfPresent(
          move.getVm(), (_, goal) -> goal.like(move.getHost(), move.getSwitchS()));
    }
    return backlog.withGoals(goals);
  }

  private static List<PublishedMove> read(Path file) throws IOException {
    var problems = new Problems();
    CsvTable.readable(file, CsvTable.MOST_BYTES, problems);
    problems.throwIfAny();
    JsonNode waves = Json.read(file, JsonNode.class).path("waves");
    if (!waves.isArray()) {
      throw new BadInput(file + ": has no waves; give the output of `waves plan --json`");
    }
    List<PublishedMove> moves = new ArrayList<>();
    for (JsonNode move :
        waves.valueStream().flatMap(wave -> wave.path("moves").valueStream()).toList()) {
      JsonNode endS = move.path("end_s");
      if (!move.path("vm").isTextual()
          || !move.path("to").isTextual()
          || !endS.isNumber()
          || !Double.isFinite(endS.asDouble())) {
        throw new BadInput("%s: move %,d lacks vm, to or end_s".formatted(file, moves.size() + 1));
      }
      moves.add(
          PublishedMove.newBuilder()
              .setVm(move.path("vm").asText())
              .setHost(move.path("to").asText())
              .setSwitchS(endS.asDouble())
              .build());
    }
    return moves;
  }
}
