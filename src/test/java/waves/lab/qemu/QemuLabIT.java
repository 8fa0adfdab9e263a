package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.lab.cluster.Nodes;
import waves.site.BadInput;
import waves.site.Json;
import waves.world.World;
import waves.world.WorldReader;

/** The example site, on real guests. */
@EnabledIf(
    value = "waves.lab.qemu.QemuDriverIT#installed",
    disabledReason = "needs QEMU 10 and binutils")
@Timeout(400)
class QemuLabIT {
  @TempDir Path scratch;
  private Path example = Path.of("examples/qemu");

  @Test
  void nineGuestsCrossWithEveryPromiseHeldWhileALeaderAndAnAgentAreKilled() throws Exception {
    crossWithFaults(2, 0.4375, "--hypervisor=qemu");
  }

  @Test
  @EnabledIf(value = "hasLibvirtAndLinux", disabledReason = "needs libvirt, gcc and a kernel")
  void soDoLibvirtsWithALinuxGuestAmongThemWhileADaemonIsKilledToo() throws Exception {
    example = Path.of("examples/libvirt");
    crossWithFaults(3, 0.6875, "--hypervisor=libvirt", "--linux=search");
  }

  static boolean hasLibvirtAndLinux() throws IOException {
    return new Emulation(0, true, Set.of("search")).missing().isEmpty();
  }

  private void crossWithFaults(int faults, double ballastGib, String... options) throws Exception {
    // A pause limit that a busy machine can keep, and a writer that is too fast even for that.
    Path site = scratch.resolve("site");
    copy("site.yaml", "max_downtime_ms: 300", "max_downtime_ms: 1000");
    copy("vms.csv", ",60,0.03125", ",100,0.0625");
    // An idle guest that is sent raw, and so needs the link until the last fault is due.
    Files.writeString(
        site.resolve("vms.csv"),
        "ballast,a-2,%s,1,ballast,,,0,,no\n".formatted(ballastGib),
        StandardOpenOption.APPEND);
    // Its source and one destination grow by its size, so the others have no more room than before.
    Files.writeString(
        site.resolve("hosts.csv"),
        Pattern.compile("(?m)^((?:a-2|b-1),[^,]*,[^,]*,)([^,]*)")
            .matcher(Files.readString(example.resolve("hosts.csv")))
            .replaceAll(host -> host.group(1) + (Double.parseDouble(host.group(2)) + ballastGib)));
    copy("lab/faults.csv", "", "");
    Path out = scratch.resolve("out");
    List<String> command = Nodes.java("-Dwaves.test", List.of(), Nodes.MAIN);
    Stream.of("lab", "run", site, "--out", out, "--empty-pct=25", "--shrink=2")
        .forEach(word -> command.add(word.toString()));
    command.addAll(List.of(options));
    Process lab = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String said = String.join("\n", lab.inputReader().readAllLines());
      assertThat(lab.waitFor()).as(said).isZero();
    } finally {
      lab.destroyForcibly();
    }

    assertThat(Json.MAPPER.readTree(out.resolve("summary.json").toFile()).get("moved").asInt())
        .isEqualTo(9);
    List<Event> events = EvidenceFiles.read(out).stream().flatMap(List::stream).toList();
    assertThat(events).filteredOn(Event.FaultBegan.class::isInstance).hasSize(faults);
    assertThat(events).filteredOn(Event.Compared.class::isInstance).hasSize(9);
    assertThat(events)
        .anyMatch(
            e -> e instanceof Event.Throttled t && t.vm().equals("build") && t.throttle() > 0.5)
        .noneMatch(e -> e instanceof Event.Throttled t && t.vm().equals("billing"));
  }

  @Test
  void refusesASiteThatRealGuestsCannotPlay() throws IOException {
    World demo = WorldReader.read(Path.of("examples/demo"));
    assertThatThrownBy(() -> new Emulation(0).require(demo))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("mail: a QEMU guest's memory must be whole MiB")
        .hasMessageContaining("build-2: a QEMU guest keeps one load");
  }

  private void copy(String name, String from, String to) throws IOException {
    String text = Files.readString(example.resolve(name));
    assertThat(text).contains(from);
    Path file = scratch.resolve("site").resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text.replace(from, to));
  }
}
