package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;

/** The host has two nodes, each with two cores of two threads, 4 GiB, and 1 GiB in huge pages. */
final class AllotmentTest {
  private static final String HUGE =
      "<memoryBacking><hugepages><page size='2048'/></hugepages></memoryBacking>";
  private static final String BOUND = "<numatune><memory mode='%s' nodeset='%d'/></numatune>";

  @TempDir Path root;

  @BeforeEach
  void describeHost() throws IOException {
    write("devices/system/cpu/online", "0-7");
    write("../proc/meminfo", "MemTotal:  8388608 kB\nMemFree: 7 kB");
    write("devices/system/node/online", "0-1");
    write("kernel/mm/hugepages/hugepages-2048kB/nr_hugepages", "1024");
    for (int cpu = 0; cpu < 8; cpu++) {
      write(
          "devices/system/cpu/cpu" + cpu + "/topology/thread_siblings_list",
          cpu % 4 + "," + (cpu % 4 + 4));
    }
    for (int node = 0; node < 2; node++) {
      String folder = "devices/system/node/node" + node;
      write(folder + "/cpulist", node == 0 ? "0-1,4-5" : "2-3,6-7");
      write(folder + "/meminfo", "Node 1 MemTotal:  4194304 kB\nNode 1 MemFree: 7 kB");
      write(folder + "/hugepages/hugepages-2048kB/nr_hugepages", "512");
    }
  }

  @Test
  void aTakenCoreIsReplacedByAWholeCoreOfItsNode() throws IOException {
    Element guest =
        domain(
            1,
            "<vcpu>2</vcpu><cputune><vcpupin vcpu='0' cpuset='1'/><vcpupin vcpu='1'"
                + " cpuset='5'/><emulatorpin cpuset='0-1'/></cputune>");
    Allotment own = Allotment.of(guest);
    assertThat(fit(own)).isEmpty();
    assertThat(fit(own, own)).isEqualTo(Map.of(1, 0, 5, 4));
    Allotment.repin(guest, fit(own, own));
    assertThat(Allotment.of(guest).cpus()).containsExactly(0, 4);
    assertThat(Xml.print(guest)).contains("0-1");
    assertThatIOException()
        .isThrownBy(() -> fit(own, own, Allotment.of(guest)))
        .withMessageContaining("no free CPU");
  }

  @Test
  void aMissingCpuIsReplacedByAnIsolatedOne() throws IOException {
    write("devices/system/cpu/isolated", "2");
    assertThat(fit(Allotment.of(domain(1, "<vcpu cpuset='40'>1</vcpu>")))).isEqualTo(Map.of(40, 2));
  }

  @Test
  void whatGuestsShareIsNotCounted() throws IOException {
    assertThat(
            Allotment.of(domain(1, "<vcpu cpuset='2-7'>2</vcpu>" + BOUND.formatted("preferred", 0)))
                .holdsAny())
        .isFalse();
  }

  @Test
  void hugePagesAreCountedForTheHostAndForEachNode() throws IOException {
    Allotment anywhere = Allotment.of(domain(1, HUGE));
    Allotment onFirst = Allotment.of(domain(1, HUGE + BOUND.formatted("strict", 0)));
    Allotment onSecond = Allotment.of(domain(1, HUGE + BOUND.formatted("strict", 1)));
    assertThat(fit(onFirst, onSecond)).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> fit(onFirst, onFirst))
        .withMessage("it has 0 MiB of huge pages of 2048 KiB on NUMA node 0 left, and not 1024");
    assertThatIOException().isThrownBy(() -> fit(anywhere, onFirst, onSecond));
  }

  @Test
  void theMemoryOfANodeIsCounted() throws IOException {
    Allotment large = Allotment.of(domain(3, BOUND.formatted("strict", 1)));
    assertThat(fit(large)).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> fit(large, large))
        .withMessageContaining("has 0 MiB of memory on NUMA node 1");
  }

  @Test
  void memoryDevicesTakeRoomLikeTheNodeThatTheyArePluggedInto() throws IOException {
    String devices =
        """
        <cpu><numa><cell id='0' memory='131072'/></numa></cpu><devices>
        <memory model='dimm'><target><size>393216</size><node>0</node></target></memory>
        <memory model='dimm'><source><nodemask>1</nodemask><pagesize>2048</pagesize></source>
          <target><size>65536</size><node>0</node></target></memory>
        <memory model='virtio-mem'><target><size>1048576</size><node>0</node>
          <requested>8192</requested><current>4096</current></target></memory>
        <memory model='nvdimm'><target><size>1048576</size><node>0</node></target></memory>
        </devices>
        """;
    Allotment guest = Allotment.of(domain(3, BOUND.formatted("strict", 0) + devices));
    assertThat(guest.counted(new HostTopology(sys())))
        .hasToString("huge2048k_mib=64 mib=520 node0_mib=520 node1_huge2048k_mib=64");
  }

  @Test
  void hugePagesOfNoStatedSizeAreThoseThatTheHostHasMounted() throws IOException {
    var host = new HostTopology(sys());
    Element guest = domain(1, "<memoryBacking><hugepages/></memoryBacking>");
    String large = "hugetlbfs /dev/huge hugetlbfs rw,relatime,pagesize=1024M 0 0";
    write("../proc/meminfo", "MemTotal:  8388608 kB\nHugepagesize:       2048 kB");
    write("../proc/mounts", large);
    assertThat(Allotment.of(guest, host).counted(host)).hasToString("huge1048576k_mib=1024");
    write("../proc/mounts", large + "\nhugetlbfs /dev/hugepages hugetlbfs rw,pagesize=2M 0 0");
    assertThat(Allotment.of(guest, host).counted(host)).hasToString("huge2048k_mib=1024");
  }

  @Test
  void plainGuestsGetNothingOfTheHugePages() throws IOException {
    Allotment plain = Allotment.of(domain(3, ""));
    assertThat(fit(plain, plain, Allotment.of(domain(2, HUGE)))).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> fit(Allotment.of(domain(1, "")), plain, plain))
        .withMessage("it has 0 MiB of memory outside its huge pages left, and not 1024");
    assertThat(new HostTopology(sys()).offered().amounts())
        .containsEntry("mib", 6144L)
        .containsEntry("node0_mib", 3072L);

    write("kernel/mm/hugepages/hugepages-2048kB/nr_hugepages", "0");
    assertThat(fit(plain, plain, plain)).isEmpty();
  }

  @Test
  void thePlansSumsAgreeWithTheDestination() throws IOException {
    var host = new HostTopology(sys());
    List<Allotment> kinds = new ArrayList<>();
    for (int gib = 1; gib <= 4; gib++) {
      for (String rest :
          List.of(
              HUGE,
              HUGE + BOUND.formatted("strict", 0),
              BOUND.formatted("strict", 0),
              BOUND.formatted("strict", 1),
              "<vcpu cpuset='0-1'>2</vcpu>",
              "<vcpu cpuset='0-1,4'>3</vcpu>",
              "<vcpu cpuset='2-3,6'>3</vcpu>")) {
        kinds.add(Allotment.of(domain(gib, rest)));
      }
    }
    for (Allotment there : kinds) {
      for (Allotment coming : kinds) {
        assertThat(host.offered().less(there.counted(host), 1).lack(coming.counted(host)) == 0)
            .as("%s beside %s", coming, there)
            .isEqualTo(catchIOException(() -> fit(coming, there)) == null);
      }
    }
  }

  private Map<Integer, Integer> fit(Allotment wanted, Allotment... others) throws IOException {
    return wanted.fit(new HostTopology(sys()), List.of(others));
  }

  private static Element domain(int gib, String rest) throws IOException {
    return Xml.parse("<domain><memory>%d</memory>%s</domain>".formatted(gib << 20, rest));
  }

  private void write(String file, String text) throws IOException {
    MoreFiles.createParentDirectories(sys().resolve(file));
    Files.writeString(sys().resolve(file), text + "\n");
  }

  private Path sys() {
    return root.resolve("sys");
  }
}
