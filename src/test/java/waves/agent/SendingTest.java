package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.StopRefusedException;
import waves.control.proto.AttemptReport;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;

final class SendingTest {
  /** The warm-up's leader commits as soon as the source is ready. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatHasChangedInItsPauseIsNotCommitted(boolean changed, @TempDir Path folder)
      throws Exception {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a")));
    List<String> calls = new CopyOnWriteArrayList<>();
    var dummy = new DummyHypervisor();
    ChangeCheck check =
        Reflection.newProxy(
            ChangeCheck.class,
            (_, method, _) -> {
              if (changed && method.getName().equals("requireUnchanged")) {
                throw new IOException("it has changed");
              }
              return null;
            });
    Hypervisor hypervisor =
        Reflection.newProxy(
            Hypervisor.class,
            (_, method, arguments) -> {
              calls.add(method.getName());
              return method.getName().equals("capability") && arguments[0] == ChangeCheck.class
                  ? Optional.of(check)
                  : method.invoke(dummy, arguments);
            });

    var _ = WarmUp.run(Credentials.load(folder, Identity.agent("a")), hypervisor);

    // After a commit both ends resume, since that leader then reverts it. Else only the source
    // does.
    assertThat(calls.stream().filter("resume"::equals).count() == 2).isEqualTo(!changed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedStopCountsAsAPauseUnlessItWasRefused(boolean refused, @TempDir Path folder)
      throws Exception {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a")));
    var dummy = new DummyHypervisor();
    var failure = new IOException("no");
    Hypervisor hypervisor =
        Reflection.newProxy(
            Hypervisor.class,
            (_, method, arguments) -> {
              if (method.getName().equals("stopAndFinish")) {
                throw refused ? new StopRefusedException(failure) : failure;
              }
              return method.invoke(dummy, arguments);
            });

    AttemptReport report = WarmUp.run(Credentials.load(folder, Identity.agent("a")), hypervisor);

    assertThat(report.getFailure()).isEqualTo("no");
    assertThat(report.getStoppedForS() == 0).isEqualTo(refused);
  }
}
