package waves.simulation;

import static waves.site.Units.MB;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.host.HostEffects;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Pace;
import waves.planner.api.Waits;
import waves.site.Vm;

/** Writes down every effect of every scheduler and agent, among the evidence, in time order. */
final class Transcript implements Parts {
  private static final Set<String> DULL = Set.of("wakeAt", "epochMs", "background", "poll");
  private static final int MOST_COLUMNS = 2000;

  private final Parts parts;
  private final List<String> lines = new ArrayList<>();
  private final Map<String, String> whys = new HashMap<>();
  private final Map<String, String> states = new HashMap<>();
  private @Nullable Simulation simulation;
  private @Nullable Scene scene;
  private int evidenceShown;

  Transcript(Parts parts) {
    this.parts = parts;
  }

  static String brief(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Transcript::brief).collect(Collectors.joining(", ", "[", "]"));
    }
    return value instanceof Message message
        ? "{" + TextFormat.printer().emittingSingleLine(true).printToString(message) + "}"
        : value.toString();
  }

  void follow(Simulation simulation) {
    this.simulation = simulation;
    scene = simulation.scene;
  }

  List<String> lines() {
    note("", "end", List.of());
    return lines;
  }

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    Dispatcher dispatcher = parts.dispatcher(cluster);
    return Tap.on(
        Dispatcher.class,
        dispatcher,
        (method, args, passOn) -> {
          Object result = passOn.get();
          if (result instanceof Directives) {
            noteWhyEachWaits(cluster, dispatcher, (Double) args.getLast());
          }
          if (result instanceof Directives directives && !directives.paces.isEmpty()) {
            List<?> moves =
                ((Collection<?>) args.getFirst())
                    .stream().map(m -> paced((AttemptView) m, directives)).toList();
            note("dispatcher", method, List.of(args.get(1), moves));
          }
          return result;
        });
  }

  private void noteWhyEachWaits(ClusterView cluster, Dispatcher dispatcher, double nowS) {
    Waits waits = dispatcher.waits(nowS);
    for (Vm vm : cluster.inventory().vms()) {
      if (cluster.goal(vm.name()) != null && cluster.mayStart(vm.name())) {
        String why = waits.of(vm.name());
        if (!why.equals(whys.put(vm.name(), why))) {
          note(vm.name(), "why", List.of(why));
        }
      }
    }
  }

  private static String paced(AttemptView move, Directives directives) {
    Pace pace = directives.paces.getOrDefault(move.attempt(), move.pace());
    return "%d %s %s%s: %.0f MB left, %.0f of %.0f MB/s, throttle %.2f, stop at %.0f MB"
        .formatted(
            move.attempt(),
            move.vm().name(),
            move.stage(),
            move.stalled() ? " stalled" : "",
            move.remainingBytes() / MB,
            move.leasedBytesPerS() / MB,
            pace.bytesPerS() / MB,
            pace.throttle(),
            pace.stopBelowBytes() / MB);
  }

  @Override
  public SchedulerEffects scheduler(String name, SchedulerEffects effects) {
    return Tap.on(SchedulerEffects.class, effects, noting(name));
  }

  @Override
  public HostEffects agent(String host, HostEffects effects) {
    return Tap.on(HostEffects.class, effects, noting(host));
  }

  private Tap noting(String node) {
    return (method, args, passOn) -> {
      if (!DULL.contains(method)) {
        note(node, method, args);
      }
      if (method.equals("submit")) {
        noteChangedRows();
      }
      return passOn.get();
    };
  }

  /** Shows each VM whose rows or goal have changed in the leader's ledger since its last entry. */
  private void noteChangedRows() {
    Ledger ledger = simulation == null ? null : simulation.ledger();
    if (ledger == null) {
      return;
    }
    for (VmState vm : ledger.fleet().all()) {
      List<Object> rows =
          List.of(
              vm.standing(),
              String.valueOf(vm.goal()),
              "keeps off " + vm.vm().rules().emptiedHosts(),
              ledger.fleet().splits().stream()
                  .filter(split -> split.getGroup().equals(vm.group()))
                  .toList(),
              vm.request(),
              vm.observed());
      String state = brief(rows);
      if (!state.equals(states.put(vm.name(), state))) {
        note(vm.name(), "rows", rows);
      }
    }
  }

  private void note(String node, String method, List<Object> args) {
    if (scene == null) {
      return;
    }
    for (; evidenceShown < scene.evidence.size(); evidenceShown++) {
      var event = scene.evidence.get(evidenceShown);
      lines.add("%9.4f * %s".formatted(scene.nightS() + event.atS() - scene.nowS(), event));
    }
    String line = "%9.4f %s %s %s".formatted(scene.nightS(), node, method, brief(args));
    lines.add(line.substring(0, Math.min(line.length(), MOST_COLUMNS)));
  }
}
