package waves.control.ledger;

import static waves.site.Problems.quote;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import waves.control.proto.ProgramRun;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.SplitState;

/** Tells the operator what {@code waves pause} has stopped, and what it cannot stop. */
final class PauseReply {
  private static final int MOST_NAMED = 8;

  private PauseReply() {}

  static Reply.Builder of(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    List<String> stopped = new ArrayList<>();
    if (fleet.vmsLeft() > 0) {
      stopped.add("the evacuation, with %s left".formatted(count(fleet.vmsLeft(), "VM")));
    }
    Map<Boolean, List<Request>> open =
        fleet.hostDrains().open().stream()
            .collect(Collectors.partitioningBy(one -> one.getKind() == Request.Kind.DRAIN));
    open.forEach((isDrain, requests) -> {
      if (!requests.isEmpty()) {
        stopped.add(named(isDrain ? "drain" : "request", requests, Request::getName));
      }
    });
    if (ledger.transfers().isPreparing()) {
      stopped.add("the preparation");
    }
    if (stopped.isEmpty() && fleet.hasWork()) {
      stopped.add("the moves that were asked for");
    }
    Reply.Builder reply =
        Reply.newBuilder()
            .setMessage(
                stopped.isEmpty()
                    ? "nothing was under way"
                    : "paused " + String.join("; ", stopped));
    List<ProgramRun> runs =
        fleet.hostDrains().all().stream().flatMap(drain -> drain.getRunsList().stream()).toList();
    if (!runs.isEmpty()) {
      Commands.addNote(
          reply,
          "a --when-empty program has already started on %s, and runs to its end"
              .formatted(named("host", runs, ProgramRun::getHost)));
    }
    if (!fleet.splits().isEmpty()) {
      Commands.addNote(
          reply,
          "moves go on for %s, so that no group stays split between halls"
              .formatted(named("group", List.copyOf(fleet.splits()), SplitState::getGroup)));
    }
    Commands.addNote(reply, "no other copy, switchover or program starts until `waves resume`");
    return reply;
  }

  private static String count(int count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }

  private static <T> String named(String noun, List<T> items, Function<T, String> name) {
    return noun
        + (items.size() == 1 ? " " : "s ")
        + items.stream()
            .limit(MOST_NAMED)
            .map(item -> quote(name.apply(item)))
            .collect(Collectors.joining(", "))
        + (items.size() > MOST_NAMED ? " and %,d more".formatted(items.size() - MOST_NAMED) : "");
  }
}
