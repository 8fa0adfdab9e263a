package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.Entry;
import waves.control.proto.Inventory;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * Times each kind of entry in a region's ledger: on the leader, which decides it and later commits
 * it, and on a follower, which stores its rows. {@code bench/ledger} starts it.
 */
final class LedgerBench {
  private static final int VMS_A_HOST = 50;

  /** So many halls are full, and one more is empty. */
  private static final int HALLS = 11;

  private static final int MOVES = 2_000;

  private final LedgerReplica leader = new LedgerReplica();
  private final LedgerReplica follower = new LedgerReplica();

  /** By kind of entry: how many, nanoseconds to decide, to commit and to store, and bytes. */
  private final Map<String, long[]> totals = new LinkedHashMap<>();

  private long seq;

  static void main(String[] args) throws IOException {
    for (String vms : args) {
      new LedgerBench().run(Integer.parseInt(vms));
    }
  }

  private static Site region(int vms) {
    int hostsAHall = Math.ceilDiv(vms, VMS_A_HOST * HALLS);
    List<Host> hosts = new ArrayList<>();
    for (int i = 0; i < hostsAHall * (HALLS + 1); i++) {
      hosts.add(
          new Host("host-" + i, "hall-" + i / hostsAHall, "rack-" + i / 40, 1L << 40, 256, 3e9));
    }
    List<Vm> rows =
        IntStream.range(0, vms)
            .mapToObj(i ->
                LedgerFixture.vm(
                    "vm-" + i, "host-" + i / VMS_A_HOST, i % 10 < 2 ? "group-" + i / 10 : "", ""))
            .toList();
    Inventory.Builder site =
        Inventories.encode(
            LedgerFixture.SITE
                .withHosts(hosts)
                .withVms(rows)
                .withEvacuation(new Evacuation("hall-0", "hall-" + HALLS, 36_000.0, null)))
            .toBuilder();
    site.getLinksBuilderList().forEach(link -> link.setHallA("hall-0").setHallB("hall-" + HALLS));
    return Inventories.decode(site.build());
  }

  private void run(int vms) throws IOException {
    Site site = region(vms);
    Entry.Builder survey = Entry.newBuilder();
    survey.getCommandBuilder().setSurvey(Inventories.encode(site));
    take("first survey", survey);
    for (Host host : site.hosts()) {
      take("an agent joins", "joined { host: '%s' }", host.name());
    }
    take("evacuate a hall", "command { evacuate {} }");
    List<Host> targets = leader.committed().fleet().files().hostsOf("hall-" + HALLS);
    for (int i = 0; i < Math.min(MOVES, vms / HALLS / 10); i++) {
      Vm vm = site.vms().get(10 * i + 5);
      String to = targets.get(i % targets.size()).name();
      String attempt = "attempts { attempt: %d }".formatted(i + 1);
      take("admit", "admit { moves { vm: '%s' destination: '%s' } }", vm.name(), to);
      take("proof", "proof { allowances { attempt: %d link: 'l' bytes: 9 } }", i + 1);
      take("commit", "commit { %s }", attempt);
      take("settle", "settle { host: '%s' incarnation: 1 %s }", to, attempt);
      take("settle", "settle { host: '%s' incarnation: 1 %s }", vm.host(), attempt);
    }
    for (Host host : leader.committed().fleet().files().hostsOf("hall-1").subList(0, 10)) {
      take("drain a host", "command { drain { hosts: '%s' } }", host.name());
    }
    take("pause the evacuation", "command { steer_drain { name: 'evacuation' pause: 'x' } }");
    take("resume it", "command { steer_drain { name: 'evacuation' resume: true } }");
    take("an entry that throws", "findings { events { kind: LISTED } }");

    leader.propose(stamped(parse("command { cancel { everything: true } }")));
    long beforeNs = System.nanoTime();
    leader.discardDraft();
    long undoNs = System.nanoTime() - beforeNs;
    take("cancel everything", "command { cancel { everything: true } }");
    take("return", "command { evacuate { back: true } }");

    System.out.printf(
        "%n%,d VMs %21s %10s %10s %12s%n", vms, "decide, ms", "commit", "store", "bytes");
    totals.forEach((kind, sum) ->
        System.out.printf(
            "%-22s %10.3f %10.3f %10.3f %,12d%n",
            kind,
            sum[1] / 1e6 / sum[0],
            sum[2] / 1e6 / sum[0],
            sum[3] / 1e6 / sum[0],
            sum[4] / sum[0]));
    System.out.printf("a deposed leader undoes `cancel everything` in %.0f ms%n", undoNs / 1e6);
    weigh();
  }

  private void weigh() {
    Snapshot snapshot = leader.snapshot().get();
    long emptyBytes = usedBytes();
    long startNs = System.nanoTime();
    Ledger ledger = LedgerSnapshots.restore(snapshot);
    long restoreNs = System.nanoTime() - startNs;
    long oneBytes = usedBytes();
    startNs = System.nanoTime();
    Ledger draft = ledger.copy();
    long copyNs = System.nanoTime() - startNs;
    System.out.printf(
        "a ledger takes %d MiB and %.0f ms to load, and its draft %d MiB and %.0f ms more%n",
        (oneBytes - emptyBytes) >> 20,
        restoreNs / 1e6,
        (usedBytes() - oneBytes) >> 20,
        copyNs / 1e6);
    Reference.reachabilityFence(List.of(this, snapshot, ledger, draft));
  }

  private static long usedBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static Entry.Builder parse(String text) throws IOException {
    return TextFormat.parse(text, Entry.class).toBuilder();
  }

  private Entry stamped(Entry.Builder body) {
    return body.setVersion(Ledger.FORMAT_VERSION).setSeq(++seq).setEpochMs(seq).build();
  }

  @FormatMethod
  private void take(String kind, @FormatString String text, Object... parts) throws IOException {
    take(kind, parse(String.format(text, parts)));
  }

  /**
   * What a scheduler does on other threads than its loop, as to read an inventory, is not timed.
   */
  private void take(String kind, Entry.Builder body) throws IOException {
    Entry entry = stamped(body);
    boolean held = entry.getCommand().hasSurvey();
    for (LedgerReplica replica : held ? List.of(leader, follower) : List.<LedgerReplica>of()) {
      InventoryIntake intake = requireNonNull(InventoryIntake.of(entry.getCommand()));
      intake.compareWith(replica.committed().fleet().files());
      replica.hold(entry, intake);
    }
    long[] sum = totals.computeIfAbsent(kind, _ -> new long[5]);
    sum[0]++;
    sum[1] -= System.nanoTime();
    byte[] bytes = (held ? leader.decideHeld(entry) : leader.propose(entry)).toByteArray();
    sum[1] += System.nanoTime();
    Entry logged = Entry.parseFrom(bytes);
    sum[2] -= System.nanoTime();
    Ledger.Applied applied = leader.store(logged).applied();
    sum[2] += System.nanoTime();
    sum[3] -= System.nanoTime();
    follower.store(logged);
    sum[3] += System.nanoTime();
    sum[4] += bytes.length;
    if ((applied.reply() != null && applied.reply().getResult() != Reply.Result.ACCEPTED)
        || (entry.hasCommit() && applied.attempts().isEmpty())) {
      throw new IllegalStateException(kind + " had no effect: " + applied);
    }
  }
}
