package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Admit;
import waves.control.proto.Admitted;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Commit;
import waves.control.proto.Cost;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.control.proto.GuestState;
import waves.control.proto.Join;
import waves.control.proto.Joined;
import waves.control.proto.Listing;
import waves.control.proto.MoveVms;
import waves.control.proto.Outcome;
import waves.control.proto.Reconcile;
import waves.control.proto.Reply;
import waves.control.proto.Settle;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/** A ledger of four hosts. After each entry it checks that a snapshot would have done the same. */
public final class LedgerFixture {
  static final long GIB = 1L << 30;
  public static final Site SITE =
      new Site(
          List.of(new Link("link", "old", "new", 5e9, 0)),
          new Limits(0.7, 1e10, 1e9, 0.3, 0.99, 600, 4, false),
          new Evacuation("old", "new", 3600.0, null),
          List.of(host("a1", "old"), host("a2", "old"), host("b1", "new"), host("b2", "new")),
          List.of(
              vm("lone", "a1", "", ""),
              vm("db1", "a1", "db", "apart"),
              vm("db2", "a2", "db", "apart"),
              vm("spare", "a2", "", "")),
          List.of());

  public final Ledger ledger = new Ledger();
  private long epochMs = 1_000;

  /** From before the last entry, so that an inventory is at times compared with stale files. */
  private Optional<SiteIndex> earlier = Optional.empty();

  LedgerFixture() {
    this(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(SITE))));
  }

  private LedgerFixture(Command.Builder first) {
    SITE.hosts().forEach(host -> restart(host.name()));
    command(first);
  }

  public static LedgerFixture surveyed(Site site) {
    return new LedgerFixture(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }

  long nowMs() {
    return epochMs;
  }

  void pass(long spanMs) {
    epochMs += spanMs;
  }

  static Host host(String name, String hall) {
    return new Host(name, hall, "rack", 8 * GIB, 8, 3e9);
  }

  static Vm vm(String name, String host, String group, String spread) {
    return new Vm(name, host, 4 * GIB, 1, "", group, spread, 0.3, 0.99, null, null, List.of());
  }

  Ledger.Applied apply(Entry.Builder record) {
    Entry entry = record.setVersion(Ledger.FORMAT_VERSION).setEpochMs(epochMs += 1_000).build();
    var restored = new Cluster(LedgerSnapshots.take(ledger));
    InventoryIntake intake = InventoryIntake.of(entry.getCommand());
    if (intake != null) {
      earlier.ifPresent(intake::compareWith);
    }
    earlier = ledger.hasInventory() ? Optional.of(ledger.fleet().files()) : Optional.empty();
    Ledger.Applied applied = ledger.apply(entry, intake);
    assertThat(applied.faults()).isEmpty();
    assertThat(Invariants.ofAll(ledger)).isEmpty();
    assertThat(restored.take(entry)).isEqualTo(applied);
    assertThat(LedgerSnapshots.take(restored.shadow)).isEqualTo(LedgerSnapshots.take(ledger));
    return applied;
  }

  Reply command(Command.Builder command) {
    if (command.getId().isEmpty()) {
      command.setId("command-" + epochMs);
    }
    return Objects.requireNonNull(
        apply(
                Entry.newBuilder()
                    .setCommand(command.getUser().isEmpty() ? command.setUser("ops") : command))
            .reply());
  }

  /** A command in protobuf's text format. */
  Reply send(String text) {
    try {
      return command(TextFormat.parse(text, Command.class).toBuilder());
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** The same, for commands that must be accepted. */
  void give(String... texts) {
    Arrays.stream(texts).forEach(text -> assertAccepted(send(text)));
  }

  /** The halls of the VM's goal, or none. */
  List<String> boundFor(String vm) {
    return get(vm).goal() instanceof Goal goal ? goal.halls() : List.of();
  }

  Reply evacuate(Site site) {
    return command(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(site))));
  }

  Reply evacuate(Evacuate.Builder request) {
    return command(Command.newBuilder().setEvacuate(request));
  }

  Reply survey(Site site) {
    return command(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }

  Reply move(String vm, boolean back) {
    return command(Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setBack(back)));
  }

  Reply exclude(String vm, boolean excluded) {
    return command(
        Command.newBuilder().setExclude(Exclude.newBuilder().addVms(vm).setExcluded(excluded)));
  }

  /** All, if none is named. */
  Reply cancel(String... vms) {
    var cancel = Cancel.newBuilder().addAllVms(List.of(vms)).setEverything(vms.length == 0);
    return command(Command.newBuilder().setCancel(cancel));
  }

  Reply resolveGone(String vm) {
    return command(Command.newBuilder().setResolveGone(vm));
  }

  /** Takes one VM all the way. */
  void cross(String vm, String destination, boolean staged) {
    String source = hostOf(vm);
    long attempt = admit(vm, destination, staged);
    commit(attempt);
    settle(attempt, destination, source);
    assertThat(hostOf(vm)).isEqualTo(destination);
  }

  /** The host's agent lists just these guests. */
  void list(String host, Vm... guests) {
    Listing.Builder listing =
        Listing.newBuilder()
            .setAnswered(true)
            .setIncarnation(ledger.agent(host).getIncarnation())
            .setFinished(ledger.agent(host).getSettled());
    for (Vm vm : guests) {
      listing
          .addGuestsBuilder()
          .setVm(vm.name())
          .setState(GuestState.RUNNING)
          .setMemoryBytes(vm.memoryBytes())
          .setVcpus(vm.vcpus());
    }
    if (ListingCheck.compare(ledger, host, listing.build()) instanceof Reconcile record) {
      apply(Entry.newBuilder().setReconcile(record));
    }
  }

  VmState get(String vm) {
    return ledger.fleet().get(vm);
  }

  static Vm row(String name) {
    return SITE.vms().stream().filter(vm -> vm.name().equals(name)).findAny().orElseThrow();
  }

  /** The site with this row added, or in place of the one with its name. */
  static Site with(Site site, Vm row) {
    return site.withVms(
        Stream.concat(without(site, row.name()).vms().stream(), Stream.of(row)).toList());
  }

  static Site with(Site site, Host row) {
    return site.withHosts(
        Stream.concat(
                site.hosts().stream().filter(host -> !host.name().equals(row.name())),
                Stream.of(row))
            .toList());
  }

  /** The site without these VMs and hosts. */
  static Site without(Site site, String... names) {
    List<String> dropped = List.of(names);
    return site.withVms(site.vms().stream().filter(vm -> !dropped.contains(vm.name())).toList())
        .withHosts(site.hosts().stream().filter(host -> !dropped.contains(host.name())).toList());
  }

  static void assertRefused(Reply reply, String... words) {
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(reply.getMessage()).contains(words);
  }

  static void assertAccepted(Reply reply) {
    assertThat(reply.getResult()).as(reply.getMessage()).isEqualTo(Reply.Result.ACCEPTED);
  }

  void restart(String host) {
    Join.Builder join =
        Join.newBuilder().setNonce(epochMs).setFollows(ledger.agent(host).getIncarnation());
    apply(Entry.newBuilder().setJoined(Joined.newBuilder().setHost(host).setJoin(join)));
  }

  /** The new attempt, or 0 if it was refused. */
  long admit(String vm, String destination, boolean staged) {
    Admitted.Builder move =
        Admitted.newBuilder().setVm(vm).setDestination(destination).setStaged(staged);
    List<Attempt> begun =
        apply(Entry.newBuilder().setAdmit(Admit.newBuilder().addMoves(move))).attempts();
    return begun.isEmpty() ? 0 : begun.getFirst().getId();
  }

  void commit(long... attempts) {
    Commit.Builder commit = Commit.newBuilder();
    Arrays.stream(attempts).forEach(id -> commit.addAttempts(Cost.newBuilder().setAttempt(id)));
    apply(Entry.newBuilder().setCommit(commit));
  }

  void settle(long attempt, String... hosts) {
    for (String host : hosts) {
      Settle.Builder settle =
          Settle.newBuilder().setHost(host).setIncarnation(ledger.agent(host).getIncarnation());
      apply(
          Entry.newBuilder().setSettle(settle.addAttempts(Cost.newBuilder().setAttempt(attempt))));
    }
  }

  Outcome outcome(long attempt) {
    return Objects.requireNonNull(ledger.attempts().find(attempt)).getOutcome();
  }

  String hostOf(String vm) {
    return ledger.fleet().get(vm).host().name();
  }
}
