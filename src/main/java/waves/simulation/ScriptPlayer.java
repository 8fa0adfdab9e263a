package waves.simulation;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import waves.audit.evidence.Event;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.Command;
import waves.control.proto.SteerDrain;
import waves.site.Power;
import waves.site.Vm;
import waves.world.World;

/**
 * Plays a world's tenants and its operator's commands, for the simulator and for the lab. It has no
 * clock or thread of its own, and learns what comes of them from the evidence.
 */
public final class ScriptPlayer {
  /** What it acts through. No call may wait. */
  public interface Effects {
    void create(Vm vm);

    void delete(String vm, String host);

    /** Starts the VM on that host, or shuts it off, as its owner does. */
    void turn(String vm, String host, Power power);

    /** Gives the command, and then tells why it was refused, or "" if it was not. */
    void ask(Command.Builder command, Consumer<String> answered);

    /** The VMs that have a place kept on the host, and perhaps no copy there yet. */
    Set<String> reservedOn(String host);
  }

  /** A program's run on one empty host. */
  private record Program(String drain, String host) {}

  private final Effects effects;
  private final Consumer<String> notes;
  private final Tenants tenants;
  private final Deque<ScriptedCommand> toCome;
  private final Map<String, Double> backAfterS = new HashMap<>();
  private final Map<Program, Double> endsAtS = new LinkedHashMap<>();
  private int unanswered;
  private double lastChangeS = Double.NEGATIVE_INFINITY;
  private Event.DrainsRead lastRead = new Event.DrainsRead(lastChangeS, lastChangeS, List.of());

  /** {@code notes} hears of each command that is refused. */
  public ScriptPlayer(
      World world, List<ScriptedCommand> commands, Effects effects, Consumer<String> notes) {
    this.effects = effects;
    this.notes = notes;
    tenants = new Tenants(world, effects);
    toCome = new ArrayDeque<>(commands);
  }

  /** Takes the next record of a hypervisor or a client. */
  public synchronized void saw(Event event) {
    tenants.saw(event);
    if (event instanceof Event.DrainsRead read && read.sentS() >= lastRead.sentS()) {
      lastRead = read;
    } else if (event instanceof Event.Request request
        && (request.action() == Event.Action.DRAIN || Double.isFinite(lastChangeS))) {
      lastChangeS = request.atS();
    }
  }

  /** Does all that is due by this time of the night. */
  public synchronized void play(double nightS) {
    tenants.play(nightS);
    if (unanswered == 0 && !toCome.isEmpty() && toCome.getFirst().line().atS() <= nightS) {
      ScriptedCommand next = toCome.removeFirst();
      if (next.backAfterS() != null) {
        backAfterS.put(NamedRequests.nameOf(next.command().getDrain()), next.backAfterS());
      }
      ask(next.command().toBuilder(), next.line().text(), nightS);
    }
    if (unanswered == 0 && lastRead.sentS() >= lastChangeS) {
      runPrograms(nightS);
    }
  }

  private void runPrograms(double nightS) {
    List<Program> wanted =
        lastRead.drains().stream()
            .filter(drain -> backAfterS.containsKey(drain.name()))
            .flatMap(drain -> drain.empty().stream().map(host -> new Program(drain.name(), host)))
            .toList();
    wanted.forEach(program ->
        endsAtS.putIfAbsent(program, nightS + backAfterS.getOrDefault(program.drain, 0.0)));
    for (Program program : List.copyOf(Maps.filterValues(endsAtS, atS -> atS <= nightS).keySet())) {
      endsAtS.remove(program);
      ask(
          Command.newBuilder()
              .setSteerDrain(SteerDrain.newBuilder().setName(program.drain).setDone(program.host)),
          "drain --done " + program.host,
          nightS);
    }
  }

  private void ask(Command.Builder command, String words, double nightS) {
    unanswered++;
    effects.ask(
        command,
        refusal -> {
          synchronized (this) {
            unanswered--;
          }
          if (!refusal.isEmpty()) {
            notes.accept("%.1f s: `%s` was refused: %s.".formatted(nightS, words, refusal));
          }
        });
  }

  /** Whether a command is still to be given or answered. */
  public synchronized boolean hasCommandsLeft() {
    return unanswered > 0
        || !toCome.isEmpty()
        || !endsAtS.isEmpty()
        || lastRead.drains().stream()
            .anyMatch(drain -> backAfterS.containsKey(drain.name()) && !drain.empty().isEmpty());
  }

  /**
   * Whether the drains may have changed since they were read, or one has yet to call a host empty
   * that is.
   */
  public synchronized boolean awaitsDrains() {
    return lastRead.sentS() < lastChangeS
        || lastRead.drains().stream()
            .anyMatch(drain -> drain.emptying().keySet().stream().anyMatch(tenants::holdsNothing));
  }
}
