package waves.lab.hypervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;

class HypervisorMainIT {
  @TempDir Path run;

  @Test
  @Timeout(60)
  void servesASiteAndClosesItsEvidenceWhenTerminated() throws Exception {
    Path site = Files.createDirectory(run.resolve("site"));
    Files.writeString(
        site.resolve("site.yaml"),
        """
        links:
          - {name: link-1, between: [a, b], gbps: 40}
        migration_share: 0.7
        rack_uplink_gbps: 100
        stream_gbps: 10
        max_downtime_ms: 300
        max_throttle_pct: 99
        max_split_s: 600
        vcpus_per_core: 4
        evacuate: {from: a, to: b, within: 6h}
        """);
    Files.writeString(
        site.resolve("hosts.csv"),
        "host,hall,rack,memory_gib,cores,migration_gbps\na1,a,r,8,8,10\nb1,b,r,8,8,10\n");
    Files.writeString(site.resolve("vms.csv"), "vm,host,memory_gib,vcpus\nweb,a1,1,1\n");
    Path socket = run.resolve("socket");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                HypervisorMain.class.getName(),
                "--run=" + run,
                "--socket=" + socket)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("ready");
      var lost = new CountDownLatch(1);
      Hypervisor host =
          new StandInDriver().attach(StandInDriver.uri(socket), "a1", lost::countDown);
      assertThat(host.guests()).containsExactly(new Guest("web", Guest.State.RUNNING, 1L << 30, 1));
      process.outputWriter().append("crash web a1\nbusy\n").flush();
      assertThat(process.inputReader().readLine()).isEqualTo("busy-sources");
      process.destroy();
      lost.await();
      process.waitFor();
    } finally {
      process.destroyForcibly();
    }
    assertThat(EvidenceFiles.read(run).getFirst())
        .hasExactlyElementsOfTypes(
            Event.Opened.class, Event.Running.class, Event.Crashed.class, Event.Closed.class);
  }
}
