package waves.control.ledger;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.SITE;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.site.Host;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;

class FullHallsTest {
  private static final int HOSTS = 200;

  @Test
  void aCommandDoesNotJudgeEachDrainedMemberAgainstEachFullHost() {
    assertThat(workOfACommand(50)).isLessThan(10 * workOfACommand(1));
  }

  @Test
  void aHallWithNoSpaceForAMembersDisksIsFull() {
    Vm db1 = LedgerFixture.row("db1").withDisks(new VmDisks("", 8L << 30, null));
    LedgerFixture log =
        HostDrainsTest.surveyed(
            LedgerFixture.with(SITE, db1)
                .withHosts(
                    SITE.hosts().stream()
                        .map(host -> host.name().equals("a3") ? host.withDiskSpace(1L << 30) : host)
                        .toList()));
    log.give("drain { hosts: 'a1' to_halls: 'a' to_halls: 'b' }");

    assertThat(log.boundFor("db1")).containsExactly("b");
  }

  /** In bytes allocated, which no load on the machine changes. */
  private static long workOfACommand(int drainedHosts) {
    List<Host> hosts =
        new ArrayList<>(
            List.of(
                new Host("b1", "b", "r", 1L << 40, 512, Units.GBPS),
                new Host("c1", "c", "r", 1L << 40, 512, Units.GBPS)));
    List<Vm> vms = new ArrayList<>();
    for (int i = 0; i < HOSTS; i++) {
      hosts.add(new Host("a" + i, "a", "r", 5L << 30, 16, Units.GBPS));
      vms.add(
          new Vm(
              "vm" + i,
              "a" + i,
              4L << 30,
              1,
              "",
              "pair" + i / 2,
              "",
              0.3,
              0,
              null,
              null,
              List.of()));
    }
    LedgerFixture log = HostDrainsTest.surveyed(SITE.withHosts(hosts).withVms(vms));
    String out =
        IntStream.range(0, drainedHosts).mapToObj("hosts: 'a%d' "::formatted).collect(joining());
    log.give("drain { name: 'd' %s to_halls: 'a' to_halls: 'b' }".formatted(out));
    assertThat(log.boundFor("vm0")).containsExactly("b");

    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    log.give("cordon { host: 'a198' cordoned: true }");
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    log.give("cordon { host: 'a199' cordoned: true }");
    return threads.getCurrentThreadAllocatedBytes() - beforeBytes;
  }
}
