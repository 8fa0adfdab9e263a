package waves.control.leader.poweroff;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.proto.Snapshot;

class PowerProbesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostWithNoAddressToDialIsOffUnlessAnUpgradeLostThatAddress(boolean lost) {
    Snapshot.Builder saved = Snapshot.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    saved.getObservedBuilder().addAgentsBuilder().setHost("a").setOff(true).setOffAddressLost(lost);
    var probes =
        new PowerProbes(
            LedgerSnapshots.restore(saved.build()),
            Reflection.newProxy(SchedulerEffects.class, (_, _, _) -> null));
    assertThat(probes.isOff("a", 1)).isEqualTo(!lost);
  }
}
