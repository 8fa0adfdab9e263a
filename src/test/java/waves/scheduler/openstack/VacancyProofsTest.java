package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ControlPlane.Standing;
import waves.control.ControlPlane.Vacancy;

class VacancyProofsTest {
  @AutoClose final MockCloud mock = new MockCloud();
  private final Nova nova;
  private Set<String> off = Set.of();

  VacancyProofsTest(@TempDir Path folder) throws IOException {
    nova = new Nova(mock.client(folder), mock);
    mock.boot("s", "b");
    var _ = nova.inventory().changes();
  }

  /** What is said of that host while a is drained. */
  private Standing of(String host) throws IOException {
    return vacancyOf(host).standing();
  }

  private Vacancy vacancyOf(String host) throws IOException {
    assertThat(nova.closeHosts(Set.of("a"))).isEqualTo(Standing.DONE);
    return requireNonNull(nova.keepEmpty(Set.of(host), Set.of("a"), off).get(host));
  }

  @Test
  void anEmptyHostGetsTheMarkThatItsDriverObeysUntilItIsOpened() throws IOException {
    assertThat(nova.closeHosts(Set.of("a"))).isEqualTo(Standing.DONE);
    String admitting = mock.service("a").get("disabled_reason").asText();
    assertThat(Files.readString(Path.of("nova-driver/waves/destination.py")))
        .contains(
            "DRAINED = '%s'".formatted(admitting),
            "EMPTIED = '%s'".formatted(ComputeServices.EMPTIED),
            "ALSO_EMPTIED = '%s'".formatted(ComputeServices.ALSO_EMPTIED),
            "GUARD = '%s'".formatted(Hypervisors.GUARD));
    assertThat(of("a")).isEqualTo(Standing.DONE);
    assertThat(mock.service("a").get("status").asText()).isEqualTo("disabled");
    assertThat(mock.service("a").get("disabled_reason").asText())
        .isEqualTo(ComputeServices.EMPTIED)
        .isNotEqualTo(admitting);

    assertThat(nova.closeHosts(Set.of())).isEqualTo(Standing.DONE);
    assertThat(mock.service("a").get("status").asText()).isEqualTo("enabled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"scheduling", "rebuild_spawning", "migrating", "resize_migrating"})
  void aServerOnItsWayCountsThoughNovaNamesAnotherHost(String task) throws IOException {
    assertThat(of("a")).isEqualTo(Standing.DONE);
    mock.task("s", task);
    mock.allocations.put("s", "a");

    assertThat(of("a").why()).contains("server s", task);
  }

  @Test
  void aHostWithAnOldDriverIsEmptyOnlyWhileItIsOff() throws IOException {
    mock.oldDrivers.add("a");
    assertThat(of("a").why()).contains("install this release's waves-nova");
    mock.service("a").put("state", "down");
    off = Set.of("a");
    assertThat(of("a")).isEqualTo(Standing.DONE);
    off = Set.of();
    assertThat(of("a").kind()).isEqualTo(Standing.Kind.CANNOT_MEND);
    mock.oldDrivers.clear();

    assertThat(of("a")).isEqualTo(Standing.DONE);
  }

  @Test
  void aClaimJustBeforeTheMarkIsSeen() throws IOException {
    assertThat(nova.closeHosts(Set.of("a"))).isEqualTo(Standing.DONE);
    mock.task("s", "scheduling");
    mock.beforeServiceChanges = () -> mock.allocations.put("s", "a");

    assertThat(of("a").why()).contains("server s");
  }

  @Test
  void aHostThatNoDrainClosesIsNotEmptyThoughSomebodyDisablesIt() throws IOException {
    assertThat(of("c").why()).contains("Nova may put servers on c");
    mock.service("c").put("status", "disabled").put("disabled_reason", "bad fan");

    assertThat(of("c").why()).contains("Nova may put servers on c");
    assertThat(mock.service("c").get("disabled_reason").asText()).isEqualTo("bad fan");
  }

  @Test
  void anothersReasonHasTheMarkOnlyWhileItsHostIsCalledEmpty() throws IOException {
    mock.service("a").put("status", "disabled").put("disabled_reason", "bad fan");

    assertThat(of("a")).isEqualTo(Standing.DONE);
    assertThat(mock.service("a").get("disabled_reason").asText())
        .isEqualTo("bad fan" + ComputeServices.ALSO_EMPTIED);

    assertThat(nova.closeHosts(Set.of())).isEqualTo(Standing.DONE);
    assertThat(mock.service("a").get("status").asText()).isEqualTo("disabled");
    assertThat(mock.service("a").get("disabled_reason").asText()).isEqualTo("bad fan");
  }

  @Test
  void aServerThatNovaWouldBootAgainCountsUnlessItsHostIsOff() throws IOException {
    mock.boot("crashed", "a");
    mock.service("a").put("state", "down");
    off = Set.of("a");
    assertThat(of("a")).isEqualTo(Standing.DONE);
    off = Set.of();

    assertThat(of("a").why()).contains("server crashed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"finished", "reverted"})
  void roomThatIsHeldForNothingDoesNotCountButAnUnconfirmedResizeDoes(String status)
      throws IOException {
    mock.allocations.put("leaked", "a");
    assertThat(of("a")).isEqualTo(Standing.DONE);
    mock.allocations.put("m", "a");
    mock.migrations.add(
        MockCloud.json(
            "{'id':7,'uuid':'m','migration_type':'resize','status':'%s','created_at':'%s'}",
            status, mock.now()));

    assertThat(of("a").why()).contains("migration 7");
  }

  @Test
  void aStartIsSeenThoughTheInventoryIsBehind() throws IOException {
    mock.boot("idle", "a").put("OS-EXT-STS:vm_state", "stopped").put("OS-EXT-STS:power_state", 4);
    assertThat(of("a")).isEqualTo(Standing.DONE);
    mock.task("idle", "powering-on");
    mock.pass(10);

    assertThat(of("a").why()).contains("powering-on");
  }

  @ParameterizedTest
  @CsvSource({
    "stopped,4",
    "error,1",
    "error,0",
    "active,0",
    "suspended,7",
    "shelved,4",
    "soft-delete,4"
  })
  void aServerAtRestIsNamedThoughTheInventoryLacksIt(String state, int power) throws IOException {
    mock.boot("idle", "a").put("OS-EXT-STS:vm_state", state).put("OS-EXT-STS:power_state", power);

    assertThat(vacancyOf("a").idle()).containsExactly("instance-idle");
  }

  @Test
  void aHostThatIsOffKeepsItsStoppedServersButNotThoseThatRan() throws IOException {
    mock.boot("crashed", "a");
    mock.boot("idle", "a").put("OS-EXT-STS:vm_state", "stopped").put("OS-EXT-STS:power_state", 4);
    mock.service("a").put("state", "down");
    off = Set.of("a");

    assertThat(vacancyOf("a")).isEqualTo(new Vacancy(Standing.DONE, Set.of("instance-idle")));
  }

  @Test
  void aHostThatNovaLacksIsEmptyUnlessItIsMisnamed() throws IOException {
    assertThat(of("other")).isEqualTo(Standing.DONE);
    assertThat(of("A").kind()).isEqualTo(Standing.Kind.CANNOT_MEND);
    assertThat(of("a.example.org").kind()).isEqualTo(Standing.Kind.CANNOT_MEND);
  }
}
