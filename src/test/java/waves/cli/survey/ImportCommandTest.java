package waves.cli.survey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static waves.site.Units.MBPS;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.cli.Main;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

class ImportCommandTest {
  private static final String RVTOOLS =
      "import rvtools @rv.xlsx --out @site --link-gbps 40,10 --from ";
  private static final String OPENSTACK =
      "import openstack --servers @servers --flavors @flavors --hypervisors @hypervisors --groups"
          + " @groups --out @site --link-gbps 40 --from az-1";

  private static final String CLOUD =
      "import openstack --servers @servers --flavors @flavors --hypervisors @hypervisors --out"
          + " @site --link-gbps 40 --from ";
  private static final String FLOW_HEADER = "firstSeen,duration,srcAddr,dstAddr,bytes\n";

  private static final String TWO_HOSTS = "Host|# Cores|# Memory\nesx-1|32|262144\nesx-2|32|262144";

  @TempDir Path folder;
  private final StringWriter said = new StringWriter();

  @Test
  void readsAWorkbook() throws IOException {
    writeWorkbook();
    assertThat(waves(RVTOOLS + "old")).isZero();
    assertThat(site().limits().compression()).isFalse();
    assertThat(site().hosts())
        .extracting(Host::name, Host::hall, Host::memoryBytes)
        .containsExactly(
            tuple("esx-1", "source", 256L << 30),
            tuple("esx-2", "destination", 512L << 30),
            tuple("esx-9", "source", 1L << 30));
    assertThat(site().vms())
        .extracting(Vm::name, Vm::memoryBytes, Vm::affinityGroup, Vm::spreadGroup)
        .containsExactly(
            tuple("web-vm-1", 4L << 30, "old/pair", "old/webs"),
            tuple("web-vm-2", 3L << 29, "", "old/webs"),
            tuple("db", 8L << 30, "old/pair", ""),
            tuple("log", 1L << 30, "old/pair", ""));
    assertThat(said.toString())
        .contains("unknown size: \"esx-3\"", "not running: \"off\"", "no host: \"orphan\"");
  }

  @Test
  void readsInternalColumnNamesUnderATitleAndThousandsAsText() throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve("rv.xlsx"));
        var workbook = new Workbook(out, "test", "1.0")) {
      fill(
          workbook.newWorksheet("vInfo"),
          """
          Export of 31 January
          vInfoVMName|vInfoPowerstate|vInfoCPUs|vInfoMemory|vInfoHost|vInfoCluster|vInfoClusterRule|vInfoClusterRuleName
          web|poweredOn|2|4,096|esx-1|old|Affinity|pair
          """);
      fill(
          workbook.newWorksheet("VHOST"),
          """
          vHostName|vHostCluster|vHostinMaintenanceMode|vHostNumCpuCores|vHostMemorySize
          esx-1|old|False|32|262144
          esx-2|new|False|64|524288
          esx-3|new|True|64|524288
          """);
    }
    assertThat(waves(RVTOOLS + "old")).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly("esx-1", "esx-2");
    assertThat(site().vms())
        .extracting(Vm::memoryBytes, Vm::affinityGroup)
        .containsExactly(tuple(4L << 30, "old/pair"));
  }

  @Test
  void skipsAQuarantinedHostAndTellsTwinsApartByUuid() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Provisioned MiB|VM UUID|Host
        web|poweredOn|2|4096|51200|4201|esx-1
        web|poweredOn|2|2048|51200|4202|esx-1
        """,
        """
        Host|Cluster|in Maintenance Mode|in Quarantine Mode|#CPU|Cores per CPU|# Cores|# Memory|Memory usage %
        esx-1|old|False|False|2|16|32|262144|40
        esx-2|new|False|False|2|32|64|524288|3
        esx-3|new|False|True|2|32|64|524288|3
        """);
    assertThat(waves(RVTOOLS + "old")).isZero();
    assertThat(site().hosts())
        .extracting(Host::name, Host::cores, Host::memoryBytes)
        .containsExactly(tuple("esx-1", 32.0, 256L << 30), tuple("esx-2", 64.0, 512L << 30));
    assertThat(site().vms()).extracting(Vm::name).containsExactly("web-4201", "web-4202");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VM|Powerstate|Connection state|CPUs|Memory|Host|VM ID\n"
            + "Host|in Quarantine Mode|# Cores|# Memory",
        "vInfoVMName|vInfoPowerstate|vInfoConnectionState|vInfoCPUs|vInfoMemory|vInfoHost|vInfoObjectID\n"
            + "vHostName|vHostinQuarantineMode|vHostNumCpuCores|vHostMemorySize"
      })
  void aMergedWorkbookGivesNoVmsToAHostThatIsDisconnectedOrInQuarantine(String headers)
      throws IOException {
    writeWorkbook(
        """
        %s
        web|poweredOn|connected|2|4096|esx-1|vm-1
        %<s
        web|poweredOn|connected|2|4096|esx-1|vm-2
        far|poweredOn|disconnected|2|4096|esx-3|vm-3
        """
            .formatted(headers.lines().toList().getFirst()),
        """
        %s
        esx-1|False|32|262144
        esx-2|False|32|262144
        esx-3|False|32|262144
        esx-4|True|32|262144
        esx-5|yes|32|262144
        """
            .formatted(headers.lines().toList().getLast()));
    assertThat(waves(RVTOOLS + "esx-1")).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly("esx-1", "esx-2");
    assertThat(site().vms()).extracting(Vm::name).containsExactly("web-vm-1", "web-vm-2");
  }

  @Test
  void aFlagInAnotherLanguageIsNotTakenForFalse() throws IOException {
    writeWorkbook(
        "VM|Powerstate|CPUs|Memory|Host\nweb|poweredOn|2|4096|esx-1",
        "Host|in Maintenance Mode|# Cores|# Memory\nesx-1||32|262144\nesx-2|WAHR|32|262144");
    assertThat(waves(RVTOOLS + "esx-1")).isEqualTo(2);
    assertThat(said.toString()).contains("rv.xlsx:vHost:3: in_maintenance_mode is \"WAHR\"");
  }

  @Test
  void aFaultOfTheSiteIsToldByTheFileThatHasIt() throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 0");
    write("servers", Files.readString(folder.resolve("servers")).replace("web", ""));
    assertThat(waves(OPENSTACK)).isEqualTo(2);
    assertThat(said.toString())
        .contains("servers[0]: vm is empty", "hypervisors[1]: memory_gib must be more than 0");
  }

  @Test
  void aServersHostIsItsHypervisorWithOrWithoutTheDomain() throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 262144");
    write(
        "hypervisors",
        Files.readString(folder.resolve("hypervisors")).replace("c1", "c1.example.net"));
    assertThat(waves(OPENSTACK)).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly("c1.example.net", "c2");
    assertThat(site().moving()).extracting(Vm::host).containsExactly("c1.example.net");
  }

  @ParameterizedTest
  @CsvSource({
    "ACTIVE, c3, c2 c3",
    "ACTIVE, c3 --from c1.east, c1.east c2 c3",
    "SHUTOFF, c3, c1.east c2 c3 c1.west"
  })
  void aServerWhoseHostIsAmbiguousIsLeftOutAndItsHostsGetNoVms(
      String status, String from, String hosts) throws IOException {
    writeCloud("'Flavor': 'plain', 'Status': '" + status + "'", "");
    String twins = Files.readString(folder.resolve("hypervisors")).replace("null", "65536");
    write("hypervisors", twins.replace("c1", "c1.east").replace("ironic", "c1.west"));
    assertThat(waves(CLOUD + from)).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly(hosts.split(" "));
    assertThat(site().vms()).extracting(Vm::name).containsExactly("db");
    assertThat(said.toString().contains("servers[0]: host \"c1\" could be any of"))
        .isEqualTo(status.equals("ACTIVE"));
  }

  @Test
  void namesARunningServerThatHasNoHost() throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 262144");
    write(
        "servers",
        Files.readString(folder.resolve("servers")).replace("SHELVED_OFFLOADED", "ACTIVE"));
    assertThat(waves(OPENSTACK)).isZero();
    assertThat(said.toString()).contains("left out, as they name no host: \"old\"");
  }

  @Test
  void aServerGroupWithoutAPolicyIsNotTakenForAnAffinityGroup() throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 262144");
    write("groups", "[{'ID': 'g1', 'Name': 'webs', 'Members': ['s1']}]");
    assertThat(waves(OPENSTACK)).isEqualTo(2);
    assertThat(said.toString()).contains("groups[0]: policy \"\" is neither");
  }

  @Test
  void anOddServerRefusesTheImportOnlyIfItIsToMove() throws IOException {
    writeCloud("'Flavor': 'deleted'", "");
    assertThat(waves(CLOUD + "c1")).isEqualTo(2);
    assertThat(said.toString()).contains("servers[0]: unknown flavor \"deleted\"");

    assertThat(waves(CLOUD + "c3")).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly("c2", "c3");
    assertThat(said.toString())
        .contains("left out, with its host \"c1\"", "hides their free room: \"c1\", \"ironic\"");
  }

  @Test
  void aFlavorThatCannotBeReadMattersOnlyToItsServers() throws IOException {
    writeCloud("'Flavor': 'odd'", ", 'RAM': 'lots'");
    assertThat(waves(CLOUD + "c1")).isEqualTo(2);
    assertThat(said.toString()).contains("servers[0]: its flavor at", "ram must be a number");
    assertThat(waves(CLOUD + "c3")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'Status': 'ERROR'  |                                                    |        | status in OpenStack is ERROR
                             | 'Properties': {'pci_passthrough:alias': 'a100:1'}  |        | (pci_passthrough:alias)
                             | 'Properties': 'a=b, resources:VGPU=1'              |        | (resources:VGPU)
                             | 'Properties': {'resources:VGPU': '0'}              |        |
                             | 'Ephemeral': 100                                   |        | ephemeral or swap disk
                             | 'Ephemeral': 100                                   | shared |
          'Image ID': 'i'    | 'Swap': ''                                         |        |
          'Image ID': 'i'    |                                                    | local  | root disk is local
          'Image ID': 'N/A (booted from volume)' |                                | local  |
          """)
  void aServerThatIsTiedToItsHostNeedsAColdMove(
      @Nullable String server,
      @Nullable String flavor,
      @Nullable String storage,
      @Nullable String reason)
      throws IOException {
    writeCloud(
        "'Flavor': 'odd'" + (server == null ? "" : ", " + server),
        ", 'RAM': 1024" + (flavor == null ? "" : ", " + flavor));
    assertThat(waves(CLOUD + "c1" + (storage == null ? "" : " --instance-storage " + storage)))
        .isZero();
    String found = site().moving().getFirst().coldMoveReason();
    if (reason == null) {
      assertThat(found).isNull();
    } else {
      assertThat(found).contains(reason);
      assertThat(said.toString()).contains("need a cold move");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"soft-anti-affinity", "soft-affinity"})
  void aSoftRuleIsNotMadeHard(String policy) throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 262144");
    write(
        "groups", "[{'ID': 'g1', 'Name': 'webs', 'Policy': '" + policy + "', 'Members': ['s1']}]");
    assertThat(waves(OPENSTACK)).isZero();
    assertThat(site().vms())
        .extracting(Vm::affinityGroup, Vm::spreadGroup)
        .containsExactly(tuple("", ""));
    boolean spreads = policy.contains("anti");
    assertThat(site().vms().getFirst().rules().softSpreadGroup())
        .isEqualTo(spreads ? "webs-g1" : "");
    assertThat(said.toString().contains("Soft affinity groups left out")).isEqualTo(!spreads);
  }

  @Test
  void aVmNeedsItsEvcModeWhichLaterCpusOfItsVendorOffer() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Host|min Required EVC Mode Key
        web|poweredOn|2|4096|esx-1|intel-cascadelake
        old|poweredOn|2|4096|esx-1|
        """,
        """
        Host|# Cores|# Memory|Current EVC|Max EVC
        esx-1|32|262144||intel-cascadelake
        esx-2|32|262144||intel-icelake
        esx-3|32|262144|intel-haswell|intel-icelake
        esx-4|32|262144||amd-zen3
        """);
    assertThat(waves(RVTOOLS + "esx-1")).isZero();
    List<String> mode = List.of("intel-cascadelake");
    assertThat(site().vms()).extracting(vm -> vm.rules().needs()).containsExactly(mode, List.of());
    assertThat(site().hosts())
        .extracting(Host::labels)
        .containsExactly(mode, mode, List.of(), List.of());
  }

  @ParameterizedTest
  @CsvSource({"az-1, tier=gold HW_CPU_X86_AVX2 zone=az-1", "az-2, tier=gold HW_CPU_X86_AVX2"})
  void aServerNeedsItsFlavorsAggregateAndTraitsAndItsZoneUnlessItIsToLeaveThat(
      String zone, String needs) throws IOException {
    writeCloud(
        "'Flavor': 'odd'",
        ", 'RAM': 1024, 'Properties': {'aggregate_instance_extra_specs:tier': 'gold',"
            + " 'hw:cpu_policy': 'shared', 'trait:HW_CPU_X86_AVX2': 'required'}");
    write(
        "aggregates",
        """
        [{'Name': 'old', 'Availability Zone': 'az-1', 'Properties': {}, 'Hosts': ['c1']},
         {'Name': 'new', 'Availability Zone': '%s', 'Properties': {'tier': 'silver,gold', 'ssd': 'true'}, 'Hosts': ['c2']}]
        """
            .formatted(zone));
    assertThat(waves(CLOUD + "old --aggregates @aggregates")).isZero();
    assertThat(site().moving().getFirst().rules().needs()).containsExactly(needs.split(" "));
    assertThat(site().hosts().get(1).labels()).contains("tier=gold").doesNotContain("ssd=true");
    assertThat(said.toString()).contains("no destination is known to meet", "\"HW_CPU_X86_AVX2\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1970-01-01 00:00:00,0,192.0.2.7,192.0.2.8,80",
        "2038-01-19 03:14:07,60,10.0.0.1,fd00::3,0",
        "2030-01-26 17:02:13,4294967,10.0.0.1,fd00::3,0",
        "2030-03-17 11:00:00,5,192.0.2.7,192.0.2.8,80"
      })
  void aRecordWithAWrongClockDoesNotThinTheTraffic(String stray) throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    write("flows.csv", FLOW_HEADER + tenMinutesOn(17) + stray);
    assertThat(waves("import flows @flows.csv --site @site")).isZero();
    assertThat(site().traffic()).containsExactly(new Flow("web-vm-1", "db", 100 * MBPS));
    assertThat(said.toString()).contains("Averaged over the 10", "wrong clock");
  }

  @Test
  void aRecordOfAWholeDayCountsAtItsOwnRateInAShortCapture() throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    String day = "2030-03-16 17:05:00,86400,10.0.0.1,fd00::3," + Math.round(86_400 * 100 * MBPS);
    write("flows.csv", FLOW_HEADER + tenMinutesOn(17) + day);
    assertThat(waves("import flows @flows.csv --site @site")).isZero();
    assertThat(site().traffic()).containsExactly(new Flow("web-vm-1", "db", 200 * MBPS));
  }

  @Test
  void theDaysBetweenTwoCapturesDoNotThinItEither() throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    write("flows.csv", FLOW_HEADER + tenMinutesOn(17) + tenMinutesOn(20));
    assertThat(waves("import flows @flows.csv --site @site")).isZero();
    assertThat(site().traffic()).containsExactly(new Flow("web-vm-1", "db", 100 * MBPS));
    assertThat(said.toString()).contains("in 2 stretches");
  }

  @Test
  void printsWhatItWroteAsJson() throws IOException {
    writeWorkbook();
    assertThat(waves(RVTOOLS + "old --json")).isZero();
    assertThat(said.toString()).contains("\"vms\" : 4", "\"hosts\" : 3");
    write("flows.csv", "sa,da,ibyt\n10.0.0.1,fd00::3,9000\n10.0.0.1,192.0.2.9,5\n");
    assertThat(waves("import flows @flows.csv --site @site --over 1s --json")).isZero();
    assertThat(said.toString()).contains("\"flows\" : 1", "\"used\" : 1", "\"foreign\" : 1");
  }

  @Test
  void namesTheChoicesAndNeverOverwrites() throws IOException {
    writeWorkbook();
    assertThat(waves(RVTOOLS + "olde")).isEqualTo(2);
    assertThat(said.toString()).contains("picks no host", "within \"old\", \"new\"");
    assertThat(waves(RVTOOLS + "*-1")).isZero();
    assertThat(waves(RVTOOLS + "*-2")).isEqualTo(2);
    assertThat(site().moving()).hasSize(3);
  }

  @Test
  void refusesWhatIsNoWorkbook() throws IOException {
    write("rv.xlsx", "VM,Host\n");
    assertThat(waves(RVTOOLS + "old")).isEqualTo(2);
    assertThat(said.toString()).contains("is not an .xlsx workbook");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Flavor': 'm1.large', 'Networks': {'net': ['10.0.0.1', 'fd00::1']}",
        "'Flavor Name': '', 'Flavor ID': '4', 'Networks': 'net=10.0.0.1, fd00::1'"
      })
  void readsOpenStackListsOldAndNew(String server) throws IOException {
    writeOpenStack(server, ", 'vCPUs': 64, 'Memory MB': 262144");
    assertThat(waves(OPENSTACK)).isZero();
    assertThat(site().moving())
        .containsExactly(
            new Vm(
                "web",
                "c1",
                8L << 30,
                4,
                "",
                "",
                "webs-g1",
                0.3,
                0.99,
                null,
                null,
                List.of("10.0.0.1", "fd00::1")));
  }

  @Test
  void namesTheApiVersionThatListsHostSizes() throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", "");
    assertThat(waves(OPENSTACK)).isEqualTo(2);
    assertThat(said.toString())
        .contains("lacks the columns vcpus, memory_mb", "--os-compute-api-version 2.87");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        firstSeen,duration,proto,srcAddr,dstAddr,bytes
        2030-03-17 17:45:00.000,50.000,6,10.0.0.1,fd00:0::3,100000000
        2030-03-17 17:45:20.000,80.000,6,10.0.0.1,fd00::3,24995000
        2030-03-17 17:45:20.000,80.000,6,10.0.0.1,fd00::3,"5,000"
        2030-03-17 17:45:20.000,10.000,6,10.0.0.1,192.0.2.9,5000000
        """,
        """
        firstSeen;duration;srcAddr;dstAddr;inBytes
        2030-03-17 17:45:00.000;100.000;10.0.0.1;fd00::3;125000000
        """,
        """
        ts,te,td,sa,da,ibyt,obyt
        2030-03-17 17:45:00,2030-03-17 17:46:40,100.000,fd00::3,10.0.0.1,0,125000000
        Summary
        flows,bytes,packets,avg_bps,avg_pps,avg_bpp
        1,125000000,3000,10000000,30,45833
        """
      })
  void averagesFlowRecordsOverTheTimeTheyCover(String records) throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    write("flows.csv", records);
    assertThat(waves("import flows @flows.csv --site @site")).isZero();
    assertThat(site().traffic()).containsExactly(new Flow("web-vm-1", "db", 10 * MBPS));
    assertThat(waves("import flows @flows.csv --site @site --over 200s")).isEqualTo(2);
    assertThat(waves("import flows @flows.csv --site @site --over 200s --replace")).isZero();
    assertThat(site().traffic()).containsExactly(new Flow("web-vm-1", "db", 5 * MBPS));
  }

  @Test
  void aCustomAttributeIsNotTakenForTheColumnThatItIsNamedLike() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Annotation|CLUSTER|host|Datacenter|Cluster|Host
        sql1|poweredOn|2|8192|Anti Affinity|sql||primary|x|A|Old|esx-1
        sql2|poweredOn|2|8192|Anti Affinity|sql||standby||A|Old|esx-1
        """,
        """
        Host|Datacenter|Cluster|# Cores|# Memory|cluster
        esx-1|A|Old|32|262144|New
        esx-2|B|New|32|262144|Old
        """);
    assertThat(waves(RVTOOLS + "Old")).isZero();
    assertThat(site().moving()).extracting(Vm::spreadGroup).containsExactly("Old/sql", "Old/sql");
  }

  @Test
  void twinColumnsThatTheirPlaceDoesNotTellApartAreRefused() throws IOException {
    writeWorkbook(
        "VM|Powerstate|CPUs|Memory|host|Host\nweb|poweredOn|2|4096|esx-2|esx-1", TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1")).isEqualTo(2);
    assertThat(said.toString()).contains("vInfo: the column host appears twice");
  }

  @Test
  void namesakeClustersKeepTheirOwnRules() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Datacenter|Cluster|Host
        a|poweredOn|2|8192|Anti Affinity|dns|A|Prod|esx-1
        b|poweredOn|2|8192|Anti Affinity|dns|B|Prod|esx-2
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1")).isZero();
    assertThat(site().vms())
        .extracting(Vm::spreadGroup)
        .containsExactly("A/Prod/dns", "B/Prod/dns");
  }

  @Test
  void oneKindOfRuleMayStandForSeveralNames() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Cluster|Host
        a|poweredOn|2|8192|Affinity|x, y|P|esx-1
        b|poweredOn|2|8192|Affinity|y|P|esx-1
        c|poweredOn|2|8192|Affinity|web, east|P|esx-1
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1 --rule web,east --split-rules")).isZero();
    assertThat(site().vms())
        .extracting(Vm::affinityGroup)
        .containsExactly("P/x", "P/x", "P/web,east");
  }

  @Test
  void aRuleThatStandsOnlyInListsStillKeepsItsVmsApart() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Cluster|Host
        a|poweredOn|2|8192|Anti Affinity|r1, r2|P|esx-1
        b|poweredOn|2|8192|Anti Affinity|r1, r3|P|esx-1
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1 --split-rules")).isZero();
    assertThat(site().vms()).extracting(Vm::spreadGroup).containsExactly("P/r1", "P/r1");
  }

  @Test
  void namesThatMayBeOneRuleOrSeveralAreRefusedUntilTheOperatorChooses() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Cluster|Host
        a|poweredOn|2|8192|Anti Affinity|web,east|P|esx-1
        b|poweredOn|2|8192|Anti Affinity|db, east|P|esx-1
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1 --rule wbe,east")).isEqualTo(2);
    assertThat(said.toString()).contains("No VM is under the rule \"wbe,east\"");

    assertThat(waves(RVTOOLS + "esx-1")).isEqualTo(2);
    assertThat(said.toString())
        .contains("vInfo:3", "may be one rule or several", "--rule 'db, east'", "--split-rules");
    assertThat(folder.resolve("site")).doesNotExist();

    said.getBuffer().setLength(0);
    assertThat(waves(RVTOOLS + "esx-1 --rule web,east")).isZero();
    assertThat(site().vms())
        .extracting(Vm::spreadGroup)
        .containsExactly("P/web,east", "P/db, east");
  }

  @Test
  void oneConfirmedNameDoesNotSettleTheRestOfItsCell() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Cluster|Host
        a|poweredOn|2|8192|Anti Affinity|web, east, db, west|P|esx-1
        b|poweredOn|2|8192|Anti Affinity|db, north|P|esx-1
        c|poweredOn|2|8192|Anti Affinity|dns, south|P|esx-1
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1 --rule web,east")).isEqualTo(2);
    assertThat(said.toString()).contains("vInfo:2", "vInfo:3").doesNotContain("vInfo:4");
    assertThat(waves(RVTOOLS + "esx-1 --rule web,east --rule db,west")).isZero();
    assertThat(site().vms())
        .extracting(Vm::spreadGroup)
        .containsExactly("P/db,west", "P/db, north", "P/dns, south");
  }

  @Test
  void aNameWithACommaMayStandAmongRulesOfOtherKinds() throws IOException {
    writeWorkbook(
        """
        VM|Powerstate|CPUs|Memory|Cluster rule(s)|Cluster rule name(s)|Cluster|Host
        a|poweredOn|2|8192|Affinity, Anti Affinity|shop, web, east|P|esx-1
        """,
        TWO_HOSTS);
    assertThat(waves(RVTOOLS + "esx-1")).isEqualTo(2);
    assertThat(said.toString()).contains("do not pair up", "--rule");
    assertThat(waves(RVTOOLS + "esx-1 --rule web,east")).isZero();
    assertThat(site().vms())
        .extracting(Vm::affinityGroup, Vm::spreadGroup)
        .containsExactly(tuple("P/shop", "P/web,east"));
  }

  @Test
  void aVmsHostIsFoundInAnyLetterCaseAndIdleRowsOfRacksAreNamed() throws IOException {
    writeWorkbook("VM|Powerstate|CPUs|Memory|Host\nweb|poweredOn|2|4096|ESX-1", TWO_HOSTS);
    write("racks", "host,rack,row\nesx-1,r1,a\nesx2,r2,a\n");
    assertThat(waves(RVTOOLS + "esx-1 --racks @racks")).isZero();
    assertThat(site().hosts()).extracting(Host::name).containsExactly("esx-1", "esx-2");
    assertThat(said.toString()).contains("no host of the export: \"esx2\"", "ignored: \"row\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c1.localdomain", "C1.dc.example", "C1"})
  void aServersHostIsItsHypervisorUnderAnotherDomainOrLetterCase(String host) throws IOException {
    writeOpenStack("'Flavor': 'm1.large'", ", 'vCPUs': 64, 'Memory MB': 262144");
    edit("hypervisors", "c1", "c1.dc.example");
    edit("servers", "c1", host);
    assertThat(waves(OPENSTACK)).isZero();
    assertThat(site().hosts())
        .extracting(Host::name, Host::hall)
        .containsExactly(tuple("c1.dc.example", "source"), tuple("c2", "destination"));
  }

  @Test
  void aHypervisorWithServersOfItsOwnIsNotTakenForItsNamesake() throws IOException {
    writeCloud("'Flavor': 'plain'", "");
    edit("hypervisors", "c3", "c3.new");
    edit("servers", "c3", "c3.new");
    edit("servers", "c1", "c3.old");
    assertThat(waves(CLOUD + "c3.old")).isZero();
    assertThat(site().moving()).extracting(Vm::host).containsExactly("c3.old");
    assertThat(said.toString()).contains("the list of hosts lacks: \"c3.old\"");
  }

  @Test
  void aSecondListInAFileIsRefused() throws IOException {
    writeCloud("'Flavor': 'plain'", "");
    write("servers", (Files.readString(folder.resolve("servers")) + "\n").repeat(2));
    assertThat(waves(CLOUD + "c1")).isEqualTo(2);
    assertThat(said.toString()).contains("servers:3: a second JSON value");
  }

  @Test
  void aKeyWithNoScopeTiesAServerToItsAggregateAndOtherPropertiesAreNamed() throws IOException {
    writeCloud(
        "'Flavor': 'odd'", ", 'RAM': 1024, 'Properties': {'ssd': 'true', 'trait:X': 'forbidden'}");
    write(
        "aggregates",
        "[{'Name': 'fast', 'Availability Zone': null, 'Hosts': ['c1', 'c2'],"
            + " 'Properties': {'ssd': 'true', 'filter_tenant_id': 'p1'}}]");
    assertThat(waves(CLOUD + "c1 --aggregates @aggregates")).isZero();
    assertThat(site().moving().getFirst().rules().needs()).containsExactly("ssd=true");
    assertThat(said.toString()).contains("\"trait:X=forbidden\"", "\"filter_tenant_id\"");
  }

  @Test
  void anEmptyHostOfTheDefaultZoneIsEmptiedWithIt() throws IOException {
    writeCloud("'Flavor': 'plain', 'Availability Zone': 'nova'", "");
    edit("hypervisors", "null", "1024");
    write(
        "aggregates",
        "[{'Name': 'e', 'Availability Zone': 'e', 'Properties': {}, 'Hosts': ['c3']}]");
    assertThat(waves(CLOUD + "nova --aggregates @aggregates")).isZero();
    assertThat(site().hosts())
        .filteredOn(host -> host.hall().equals("destination"))
        .extracting(Host::name)
        .containsExactly("c3");
  }

  @Test
  void longRecordsCoverTheTimeInsideThem() throws IOException {
    String records =
        IntStream.range(0, 80)
            .mapToObj(i -> record(i / 10 * 1800 + i % 10, 1800, 10))
            .collect(Collectors.joining());
    assertThat(importedMbps(FLOW_HEADER + records)).isCloseTo(100, within(1.0));
  }

  @Test
  void aFlowThatBeganBeforeTheCaptureDoesNotLengthenIt() throws IOException {
    assertThat(importedMbps(FLOW_HEADER + records(0, 300, 1) + record(-1600, 1800, 0)))
        .isCloseTo(100, within(1.0));
  }

  @Test
  void aQuieterCaptureCountsWithItsTime() throws IOException {
    assertThat(importedMbps(FLOW_HEADER + records(0, 3600, 1) + records(43_200, 3600, 5)))
        .isCloseTo(100, within(1.0));
  }

  @Test
  void recordsAfterASummaryAreRead() throws IOException {
    String run =
        "ts,td,sa,da,ibyt\n" + records(0, 60, 1) + "Summary\nflows,bytes,packets\n60,75,9\n";
    assertThat(importedMbps(run + run)).isCloseTo(200, within(1.0));
  }

  @Test
  void aConnectionThatTwoExportersSawCountsOnce() throws IOException {
    String header = FLOW_HEADER.replace("\n", ",srcPort,dstPort,routerIP\n");
    String each = records(0, 60, 1);
    assertThat(
            importedMbps(
                header
                    + each.replace("\n", ",1,80,10.9.0.1\n")
                    + each.replace("\n", ",1,80,10.9.0.2\n")
                    + each.replace("\n", ",2,80,10.9.0.3\n")))
        .isCloseTo(200, within(1.0));
  }

  @Test
  void sampledBytesAreMultipliedByTheirRate() throws IOException {
    String records = records(0, 60, 1).replace("\n", ",1024,6\n");
    assertThat(importedMbps(FLOW_HEADER.replace("\n", ",SamplingRate,Proto\n") + records))
        .isCloseTo(102_400, within(1.0));
    assertThat(said.toString()).contains("sampling rate", "Columns ignored: \"Proto\"");
  }

  @Test
  void trafficOfVmsThatAreNotListedIsNotReplacedUnasked() throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    String measured = "from,to,mbps\nweb.shop,db.shop,400\n";
    write("site/traffic.csv", measured);
    write("flows.csv", FLOW_HEADER + tenMinutesOn(17));
    assertThat(waves("import flows @flows.csv --site @site")).isEqualTo(2);
    assertThat(folder.resolve("site/traffic.csv")).hasContent(measured);
  }

  private double importedMbps(String records) throws IOException {
    writeWorkbook();
    waves(RVTOOLS + "old");
    write("flows.csv", records);
    assertThat(waves("import flows @flows.csv --site @site")).as("%s", said).isZero();
    return site().traffic().getFirst().bytesPerS() / MBPS;
  }

  /** 100 Mbps without a break. */
  private static String records(int fromS, int forS, int eachS) {
    return IntStream.range(0, forS / eachS)
        .mapToObj(i -> record(fromS + i * eachS, eachS, 100))
        .collect(Collectors.joining());
  }

  private static String record(int atS, int forS, int mbps) {
    return "%s,%d,10.0.0.1,fd00::3,%d\n"
        .formatted(Instant.ofEpochSecond(1_900_000_000 + atS), forS, 125_000L * mbps * forS);
  }

  private void edit(String name, String from, String to) throws IOException {
    write(name, Files.readString(folder.resolve(name)).replace(from, to));
  }

  private void writeWorkbook() throws IOException {
    writeWorkbook(
        """
        VM|VM ID|Powerstate|CPUs|Memory|Host|Cluster|Primary IP Address|Cluster rule(s)|Cluster rule name(s)
        web|vm-1|poweredOn|2|4096|esx-1|old|10.0.0.1|Anti Affinity, Affinity|webs, pair
        web|vm-2|poweredOn|2|1536|esx-1|old||Anti Affinity|webs
        db|vm-3|poweredOn|4|8192|esx-1|old|fd00::3|Affinity, Affinity|store, pair
        log|vm-4|poweredOn|1|1024|esx-9|old||Affinity|store
        orphan|vm-6|poweredOn
        off|vm-5|poweredOff|1|1024|esx-1|old\
        """,
        """
        Host|Cluster|in Maintenance Mode|# CPU|# Cores|# Memory
        esx-1|old|False|2|32|262144
        esx-2|new|False|2|64|524288
        esx-3|new|True|2|64|524288\
        """);
  }

  private void writeWorkbook(String vms, String hosts) throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve("rv.xlsx"));
        var workbook = new Workbook(out, "test", "1.0")) {
      fill(workbook.newWorksheet("vInfo"), vms);
      fill(workbook.newWorksheet("vHost"), hosts);
    }
  }

  private static void fill(Worksheet sheet, String table) {
    List<String> rows = table.lines().toList();
    for (int row = 0; row < rows.size(); row++) {
      String[] cells = rows.get(row).split("\\|");
      for (int column = 0; column < cells.length; column++) {
        if (cells[column].matches("\\d+")) {
          sheet.value(row, column, Long.valueOf(cells[column]));
        } else if (!cells[column].isEmpty()) {
          sheet.value(row, column, cells[column]);
        }
      }
    }
  }

  private void writeOpenStack(String server, String sizes) throws IOException {
    write(
        "servers",
        """
        [{'ID': 's1', 'Name': 'web', 'Status': 'ACTIVE', 'Host': 'c1', 'Availability Zone': 'az-1', %s},
         {'ID': 's2', 'Name': 'old', 'Status': 'SHELVED_OFFLOADED', 'Host': null}]\
        """
            .formatted(server));
    write("flavors", "[{'ID': '4', 'Name': 'm1.large', 'RAM': 8192, 'Disk': 80, 'VCPUs': 4}]");
    write(
        "hypervisors",
        "[{'Hypervisor Hostname': 'c1', 'State': 'up'%s}, {'Hypervisor Hostname': 'c2', 'State': 'up'%<s}]"
            .formatted(sizes));
    write("groups", "[{'ID': 'g1', 'Name': 'webs', 'Policy': 'anti-affinity', 'Members': ['s1']}]");
  }

  /** A server on each of c1 and c3, an empty c2, and a node with no size. */
  private void writeCloud(String firstServer, String oddFlavor) throws IOException {
    write(
        "servers",
        """
        [{'ID': 's1', 'Name': 'web', 'Host': 'c1', %s%s},
         {'ID': 's2', 'Name': 'db', 'Status': 'ACTIVE', 'Host': 'c3', 'Flavor': 'plain'}]\
        """
            .formatted(firstServer.contains("Status") ? "" : "'Status': 'ACTIVE', ", firstServer));
    write(
        "flavors",
        "[{'ID': '1', 'Name': 'plain', 'RAM': 1024, 'VCPUs': 1}, {'ID': '2', 'Name': 'odd', 'VCPUs': 1%s}]"
            .formatted(oddFlavor));
    String host = "{'Hypervisor Hostname': '%s', 'State': 'up', 'vCPUs': 8, 'Memory MB': %s}";
    write(
        "hypervisors",
        Stream.of("c1", "c2", "c3", "ironic")
            .map(name -> host.formatted(name, name.equals("ironic") ? null : 65536))
            .toList()
            .toString());
  }

  /** 100 Mbps, in a record a minute. */
  private static String tenMinutesOn(int day) {
    return IntStream.range(0, 10)
        .mapToObj(
            minute -> "2030-03-%d 10:0%d:00,60,10.0.0.1,fd00::3,750000000\n".formatted(day, minute))
        .collect(Collectors.joining());
  }

  private void write(String name, String content) throws IOException {
    Files.writeString(folder.resolve(name), content.replace('\'', '"'));
  }

  private Site site() throws IOException {
    return SiteReader.read(folder.resolve("site"));
  }

  /** Runs a command line in which {@code @name} is a file of the test's folder. */
  private int waves(String line) {
    String[] args =
        Arrays.stream(line.split(" "))
            .map(word -> word.startsWith("@") ? folder.resolve(word.substring(1)).toString() : word)
            .toArray(String[]::new);
    return Main.commandLine(args)
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute(args);
  }
}
