package waves.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;

class SiteReaderTest {
  private static final String HEADER = "vm,host,memory_gib,vcpus\n";

  private static final String STORES =
      """
      stores:
        - {name: ceph, hall: hall-b, read_mb_s: 8000}
        - {name: nfs, hall: hall-a, racks: [rack-1], moves_to: ceph}
      """;

  @TempDir Path folder;

  @BeforeEach
  void writeSite() throws IOException {
    for (String file : List.of("site.yaml", "hosts.csv")) {
      Files.copy(Path.of("examples/demo", file), folder.resolve(file));
    }
    vms(HEADER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "vm,host,memory_gib,vcpus\nweb,a-1,1.5,2",
        "vm;host;memory_gib;vcpus\r\nweb;a-1;1,5;2\r\n",
        "\"vm\";\"host\";\"memory_gib\";\"vcpus\"\n\"web\";\"a-1\";\"1,5\";\"2\"\n",
        "\ufeffVM\tHost\tMemory (GiB)\tvCPUs\nweb\ta-1\t1.5\t2\n",
        "Hall A, January\n\n"
            + " vcpus , owner , vm , host , memory_gib\n"
            + ",,,,\n"
            + " 2 , \"Ops, east\" , web\u00a0, a-1 , \"1,5\",,\n\n",
      })
  void readsAFileHoweverItWasSaved(String content) throws IOException {
    assertThat(vms(content).vms())
        .containsExactly(
            new Vm("web", "a-1", 3L << 29, 2, "", "", "", 0.3, 0.99, null, null, List.of()));
  }

  @Test
  void aMarkBeforeThreeDigitsIsAFractionOnlyWhereTheFileShowsIt() throws IOException {
    String header = HEADER.replace(',', ';');
    assertThat(vms(header + "a;a-1;1,125;1\nb;a-1;0,5;1\n").vms().getFirst().memoryBytes())
        .isEqualTo(9L << 27);
    assertThat(vms(header + "a;a-1;1.024,0;1\n").vms().getFirst().memoryBytes())
        .isEqualTo(1L << 40);
    for (String rows : List.of("a;a-1;1,024;1\n", "a;a-1;1.024;1\nb;a-1;0,5;1\n")) {
      assertThatThrownBy(() -> vms(header + rows))
          .hasMessageContainingAll("vms.csv:2", "could be thousands");
    }
  }

  @Test
  void trafficOfAVmThatWasDeletedIsSkippedWithAWarning() throws IOException {
    vms(HEADER + "web,a-1,4,2\ndb,a-1,4,2\n");
    Path file = folder.resolve("traffic.csv");
    Files.writeString(file, "from,to,mbps\nweb,db,8\nweb,gone,1\nwent,db,1\n");
    List<String> warnings = new ArrayList<>();
    assertThat(SiteReader.read(folder, warnings::add).traffic())
        .containsExactly(new Flow("web", "db", 1e6));
    assertThat(warnings)
        .containsExactly(
            file
                + ":3: warning: \"gone\" is not in vms.csv. Rows that name such VMs are skipped: 2"
                + " of 3.");
  }

  @Test
  void listsEveryProblemWithItsFileAndLine() throws IOException {
    edit("site.yaml", "migration_share: 0.7", "migration_share: 70\nallow_stagin: true");
    edit("hosts.csv", "a-3,hall-a", "a-3,hal-a");
    Files.writeString(folder.resolve("traffic.csv"), "from,to,mbps\nweb,gone,-1\n");
    assertThatThrownBy(() -> vms(HEADER + "web,A-1,4,2\n\nweb,a-1,lots,NaN\ndb,a-1,1,5,2\n"))
        .hasMessage(
            """
            DIR/hosts.csv:4: unknown hall (no link joins it) "hal-a"; did you mean "hall-a"?
            DIR/site.yaml:4: migration_share must be at most 1
            DIR/site.yaml:5: unknown setting "allow_stagin"; did you mean "allow_staging"?
            DIR/traffic.csv:2: mbps must not be negative
            DIR/vms.csv:2: unknown host "A-1"; did you mean "a-1"?
            DIR/vms.csv:4: memory_gib must be a number, not "lots"
            DIR/vms.csv:4: vcpus must be a number, not "NaN"
            DIR/vms.csv:4: vm "web" is listed twice
            DIR/vms.csv:5: has more cells than the header; quote any cell that holds the separator\
            """
                .replace("DIR", folder.toString()));
  }

  @Test
  void rulesAndCompressionAreReadAndSurviveTheFilesAndTheLog(@TempDir Path copy)
      throws IOException {
    edit(
        "site.yaml",
        "migration_share: 0.7",
        "migration_share: 0.7\ncompression: false\nmigration_cores: 2");
    Files.writeString(
        folder.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps,migration_cores,labels
        a-1,hall-a,r,64,8,10,,
        b-1,hall-b,r,64,8,10,6,avx512  gpu
        """);
    Site site =
        vms(
            """
            vm,host,memory_gib,vcpus,ips,packed,compress,needs,spread_by,not_before,not_after
            a,a-1,1,1,10.0.0.1,0.4,No,gpu,Rack,90,2030-01-31 06:00+01:00
            b,a-1,1,1,,,,,host,1h30m,
            """);
    assertThat(site.limits().compression()).isFalse();
    assertThat(site.hosts()).extracting(Host::migrationCores).containsExactly(2.0, 6.0);
    assertThat(site.hosts().getLast().labels()).containsExactly("avx512", "gpu");
    assertThat(site.vms())
        .extracting(Vm::compression)
        .containsExactly(new CompressionPolicy(false, 0.4), CompressionPolicy.UNSTATED);
    assertThat(site.vms())
        .extracting(Vm::rules)
        .containsExactly(
            new VmRules(
                List.of("gpu"),
                true,
                "",
                Moment.after(90),
                Moment.at(Instant.parse("2030-01-31T05:00:00Z").toEpochMilli())),
            new VmRules(List.of(), false, "", Moment.after(5400), null));
    SiteWriter.write(site, copy);
    assertThat(SiteReader.read(copy)).isEqualTo(site);
    assertThat(Inventories.decode(Inventories.encode(site))).isEqualTo(site);
  }

  @ParameterizedTest
  @CsvSource({
    "packed,40,packed must be at most 1",
    "compress,never,is neither true nor false",
    "spread_by,row,is neither host nor rack",
    "not_before,tonight,is not a duration",
    "not_after,31.1.2030 6:00,is not a date and time",
    "not_before,-5,not_before must not be negative",
    "needs,gpu GPU,only in letter case",
    "'not_before,not_after','1h,600',not_after must be later than not_before"
  })
  void aRuleThatCouldBeMisreadIsRefused(String columns, String cells, String problem) {
    assertThatThrownBy(() -> vms(HEADER.strip() + "," + columns + "\na,a-1,1,1," + cells))
        .hasMessageContainingAll("vms.csv:2", problem);
  }

  @Test
  void aSlipDoesNotSilentlyDropAGroup() {
    assertThatThrownBy(() -> vms("vm,host,memory_gib,vcpus,afinity_group\n"))
        .hasMessageContaining("did you mean \"affinity_group\"");
    assertThatThrownBy(
            () -> vms("vm,host,memory_gib,vcpus,affinity_group\na,a-1,1,1,db\nb,a-1,1,1,DB\n"))
        .hasMessageContaining("only in letter case");
    assertThatThrownBy(
            () -> vms("vm,host,memory_gib,vcpus,affinity_group\na,a-1,1,1,db\nb,a-1,1,1,db.\n"))
        .hasMessageContaining("\"db.\" differs from \"db\"");
  }

  @Test
  void anAppIsOneHoweverItIsSpelled() throws IOException {
    String rows =
        "a,a-1,1,1,Web shop\nb,a-1,1,1,WEB  SHOP \nc,a-1,1,1,web\u00a0shop\nd,a-1,1,1,webshop\n";
    assertThat(vms("vm,host,memory_gib,vcpus,app\n" + rows).vms())
        .extracting(Vm::app)
        .containsExactly("Web shop", "Web shop", "Web shop", "webshop");
  }

  @Test
  void aRackIsNotSplitByItsSpelling() throws IOException {
    Files.writeString(
        folder.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps
        a-1,hall-a,row 1,64,8,10
        a-2,hall-a,Row  1,64,8,10
        b-1,hall-b,ROW 1,64,8,10
        """);
    assertThatThrownBy(() -> SiteReader.read(folder))
        .hasMessageContaining("hosts.csv:3: rack \"Row  1\" differs from \"row 1\"")
        .hasMessageNotContaining("hosts.csv:4");
  }

  @Test
  void anUnquotedDecimalCommaDoesNotShiftARowUnnoticed() {
    assertThatThrownBy(() -> vms("vm,host,memory_gib,vcpus,app\na,a-1,1,5,2,\nb,a-1,1,2,\n"))
        .hasMessageContaining("vms.csv:2: has more cells");
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() throws IOException {
    Files.writeString(
        folder.resolve("vms.csv"), HEADER + "café,a-1,1,1\n", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> SiteReader.read(folder)).hasMessageContaining("is not UTF-8");
  }

  @Test
  void aHugeFileIsRefusedUnread() throws IOException {
    try (var file = new RandomAccessFile(folder.resolve("vms.csv").toFile(), "rw")) {
      file.setLength(CsvTable.MOST_BYTES + 1);
    }
    assertThatThrownBy(() -> SiteReader.read(folder)).hasMessageContaining("limit of 256 MiB");
  }

  @ParameterizedTest
  @CsvSource({"6h,21600", "1h30m,5400", "1.5 hours,5400", "45s,45", "2D,172800"})
  void readsDurations(String text, double seconds) {
    assertThat(Times.seconds(text)).isEqualTo(seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"6", "", "5ms", "1h30", "6 months"})
  void refusesUnclearDurations(String text) {
    assertThatThrownBy(() -> Times.seconds(text)).isInstanceOf(BadInput.class);
  }

  @Test
  void aDeadlineMayBeADate() throws IOException {
    edit("site.yaml", "within: 5m", "by: 2030-01-31 06:00:00 +01:00");
    Site site = SiteReader.read(folder);
    assertThat(site.evacuation().byEpochMs())
        .isEqualTo(Instant.parse("2030-01-31T05:00:00Z").toEpochMilli());
    SiteWriter.write(site, folder);
    assertThat(SiteReader.read(folder)).isEqualTo(site);
  }

  @Test
  void storesAndUuidsAreReadAndWrittenBack() throws IOException {
    edit("site.yaml", "evacuate:", STORES + "evacuate:");
    Site site = vms("vm,host,memory_gib,vcpus,UUID,store\nweb,a-1,1,1,0A-1B,nfs\ndb,a-1,1,1,,\n");
    assertThat(site.stores())
        .containsExactly(
            new Store("ceph", "hall-b", List.of(), 8e9, ""),
            new Store("nfs", "hall-a", List.of("rack-1"), 0, "ceph"));
    assertThat(site.vms())
        .map(vm -> vm.uuid() + "/" + vm.store())
        .containsExactly("0a-1b/nfs", "/");
    SiteWriter.write(site, folder);
    assertThat(SiteReader.read(folder)).isEqualTo(site);
  }

  @Test
  void mistypedStoresAndRepeatedUuidsAreRefused() throws IOException {
    String mistyped =
        STORES
            .replace("hall-b", "hall-x")
            .replace("rack-1", "Rack-1")
            .replace("to: ceph", "to: cef");
    edit("site.yaml", "evacuate:", mistyped + "evacuate:");
    assertThatThrownBy(
            () -> vms("vm,host,memory_gib,vcpus,uuid,store\na,a-1,1,1,f,nsf\nb,a-1,1,1,F,\n"))
        .hasMessageContainingAll(
            "\"hall-x\"",
            "\"Rack-1\" differs",
            "unknown store \"cef\"",
            "vms.csv:2: unknown store \"nsf\"",
            "vms.csv:3: uuid \"f\" is listed twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rack-1 rack-9",
        "rack-9;Rack-1",
        "hall-a/rack-1",
        "rack1",
        "r1",
        "1",
        "rack_01",
        "rakc-1"
      })
  void aStoresRackThatIsASlipForAHostsIsRefused(String typed) throws IOException {
    edit("site.yaml", "evacuate:", STORES.replace("rack-1", typed) + "evacuate:");

    assertThatThrownBy(() -> SiteReader.read(folder))
        .hasMessageContaining("unknown rack \"%s\"; did you mean \"rack-1\"?", typed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rack-11", "filers", "s-1"})
  void aStoresRackWithNoHostMustBeCalledItsOwn(String rack) throws IOException {
    edit("site.yaml", "evacuate:", STORES.replace("rack-1", rack) + "evacuate:");
    assertThatThrownBy(() -> SiteReader.read(folder)).hasMessageContainingAll(rack, "own_racks");

    edit("site.yaml", "racks:", "own_racks:");
    List<String> notes = new ArrayList<>();
    Site site = SiteReader.read(folder, notes::add);

    assertThat(site.stores().getLast().racks()).containsExactly(rack);
    assertThat(notes).isEmpty();
    SiteWriter.write(site, folder.resolve("again"));
    assertThat(SiteReader.read(folder.resolve("again")).stores()).isEqualTo(site.stores());
  }

  @Test
  void aStoreInNoHallIsKnownByItsAddresses() throws IOException {
    edit(
        "site.yaml",
        "evacuate:",
        "stores: [{name: filer, hall: elsewhere, addresses: [10.0.0.9, fc-500a098086a7cc55]}]\n"
            + "evacuate:");
    assertThat(SiteReader.read(folder).stores().getFirst().addresses()).hasSize(2);

    edit("site.yaml", "10.0.0.9", "filer.example");
    assertThatThrownBy(() -> SiteReader.read(folder))
        .hasMessageContaining("\"filer.example\" is neither");
  }

  @Test
  void aHallIsSpeltInOneWayThoughNoLinkNamesIt() throws IOException {
    ObjectNode json = Json.MAPPER.valueToTree(SiteReader.read(folder));
    json.putArray("links");
    json.set("evacuation", Json.MAPPER.valueToTree(Evacuation.NONE));
    SiteCheck.require(Json.MAPPER.treeToValue(json, Site.class));

    ((ObjectNode) json.at("/hosts/1")).put("hall", "Hall-A");

    assertThatThrownBy(() -> SiteCheck.require(Json.MAPPER.treeToValue(json, Site.class)))
        .hasMessageContaining("hall \"Hall-A\" differs from \"hall-a\"");
  }

  @Test
  void twoHostsMayNotDifferOnlyInCase() throws IOException {
    edit("hosts.csv", "a-3,", "A-1,");

    assertThatThrownBy(() -> SiteReader.read(folder))
        .hasMessageContaining("host \"A-1\" differs from \"a-1\"");
  }

  @Test
  void aDedicatedNameIsSpeltInOneWayAndOneThatLimitsNothingIsNamed() throws IOException {
    Files.writeString(
        folder.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps,dedicated
        a-1,hall-a,r,64,8,10,cpus=4
        b-1,hall-b,r,64,8,10,cpus=4
        """);
    String row = "vm,host,memory_gib,vcpus,dedicated\nweb,a-1,1,1,";
    assertThatThrownBy(() -> vms(row + "CPUs=4"))
        .hasMessageContaining("vms.csv:2: dedicated \"CPUs\" differs from \"cpus\"");

    vms(row + "cpu=4");
    List<String> notes = new ArrayList<>();
    SiteReader.read(folder, notes::add);
    assertThat(notes).singleElement().asString().contains("\"cpu\"", "limits nothing");
  }

  @Test
  void aStoresLimitOfZeroIsRefused() throws IOException {
    edit("site.yaml", "evacuate:", STORES.replace("8000", "0") + "evacuate:");

    assertThatThrownBy(() -> SiteReader.read(folder))
        .hasMessageContaining("read_mb_s must be more than 0");
  }

  @Test
  void aSiteInJsonIsHeldToTheSameRules() throws IOException {
    Site site = vms(HEADER + "web,a-1,1,1\n");
    ObjectNode json = Json.MAPPER.valueToTree(site);
    assertThat(SiteCheck.require(Json.MAPPER.treeToValue(json, Site.class))).isEqualTo(site);
    ObjectNode vm = (ObjectNode) json.at("/vms/0");
    vm.put("host", "nowhere");
    assertThatThrownBy(() -> SiteCheck.require(Json.MAPPER.treeToValue(json, Site.class)))
        .hasMessage("vms[0]: unknown host \"nowhere\"");
    vm.remove("name");
    assertThatThrownBy(() -> SiteCheck.require(Json.MAPPER.treeToValue(json, Site.class)))
        .hasMessage("site.vms[0].name: is missing");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "vm,host,memory_gib,vcpus,notes\na,a-1,1,1,'\nb,a-1,1,1,\nc,a-1,1,1,\n",
        "vm,host,memory_gib,vcpus,notes\na,a-1,1,1,'\nb,a-1,1,1,'\nc,a-1,1,1,\n",
        "vm;notes;host;memory_gib;vcpus\r\na;';a-1;1;1\r\nb;';a-1;1;1\r\n",
        "vm,host,memory_gib,vcpus,notes\na,a-1,1,1,'5 disks\nb,a-1,1,1\nc,a-1,1,1,'x, y'\n",
        "title\nvm,host,memory_gib,vcpus,'notes\na,a-1,1,1,\nb,a-1,1,1,'\n"
      })
  void aStrayQuoteDoesNotSwallowRows(String content) {
    assertThatThrownBy(() -> vms(content.replace('\'', '"')))
        .isInstanceOf(BadInput.class)
        .hasMessageMatching("(?s).*vms.csv.*(:2:|line 2).*");
  }

  @Test
  void aNoteMayHaveSeveralLines() throws IOException {
    String rows = "a,a-1,1,1,\"call first:\nAnn, Bob, Eve, Joe, or Kim\"\nb,a-1,1,1,19\" rack\n";
    assertThat(vms(HEADER.replace("\n", ",notes\n") + rows).vms()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "not_aftre, not_after",
    "spraed_by, spread_by",
    "comrpess, compress",
    "need, needs",
    "affinity, affinity_group",
    "max_downtime, max_downtime_ms",
    "max_throttle, max_throttle_pct"
  })
  void aHeadingThatIsSwappedOrCutShortIsRefused(String heading, String meant) {
    assertThatThrownBy(() -> vms(HEADER.replace("\n", "," + heading + "\n")))
        .hasMessageContaining("did you mean \"" + meant + "\"");
  }

  @Test
  void aClockTimeIsNotTakenForSecondsNorASpaceForAnotherGroup() {
    String header = HEADER.replace("\n", ",not_before,affinity_group\n");
    assertThatThrownBy(() -> vms(header + "a,a-1,1,1,0200,Db 7\nb,a-1,1,1,,Db7\n"))
        .hasMessageContainingAll("\"0200\" is not a date and time", "\"Db7\" differs from");
  }

  @Test
  void aLinkToAHallWithNoHostIsNamed() throws IOException {
    String first = "{name: north, between: [hall-a, hall-b]";
    edit("site.yaml", first, "{name: new, between: [hall-a, hal-b], gbps: 1}\n  - " + first);
    List<String> warnings = new ArrayList<>();
    SiteReader.read(folder, warnings::add);
    assertThat(warnings).singleElement().asString().contains("\"new\" carries nothing", "hal-b");
  }

  @Test
  void aTableThatCannotBeWrittenToItsEndLeavesTheOldOne() throws IOException {
    Path file = Files.writeString(folder.resolve("traffic.csv"), "from,to,mbps\na,b,1\n");
    assertThatThrownBy(() -> SiteWriter.writeTraffic(List.of(new Flow("a", "b", Double.NaN)), file))
        .isInstanceOf(NumberFormatException.class);
    assertThat(file).hasContent("from,to,mbps\na,b,1\n");
  }

  @Test
  void aHostsMemoryCountsAsOftenAsItMayBeOvercommitted() throws IOException {
    Files.writeString(
        folder.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps,memory_overcommit
        a-1,hall-a,r,64,8,10,
        b-1,hall-b,r,64,8,10,1.5
        """);
    assertThat(vms(HEADER).hosts())
        .extracting(Host::memoryBytes)
        .containsExactly(64L << 30, 96L << 30);
    edit("hosts.csv", "1.5", "150");
    assertThatThrownBy(() -> vms(HEADER)).hasMessageContaining("must be a ratio from 1 to 10");
  }

  private Site vms(String content) throws IOException {
    Files.writeString(folder.resolve("vms.csv"), content);
    return SiteReader.read(folder);
  }

  private void edit(String name, String from, String to) throws IOException {
    Path file = folder.resolve(name);
    Files.writeString(file, Files.readString(file).replace(from, to));
  }
}
