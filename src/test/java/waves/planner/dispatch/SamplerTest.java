package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.planner.dispatch.StillClusterView.VM;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.planner.api.ClusterView;
import waves.site.Vm;

class SamplerTest {
  private final StillClusterView still = new StillClusterView();

  /** Only that view's one VM runs. */
  private final Sampler sampler =
      new Sampler(
          Reflection.newProxy(
              ClusterView.class,
              (_, method, arguments) ->
                  method.getName().equals("vm") && !arguments[0].equals(VM.name())
                      ? null
                      : method.invoke(still, arguments)));

  @Test
  void guestsThatHaveEndedAreForgottenAndOneThatRunsIsNot() {
    DirtyRateEstimator running = sampler.of(VM);
    for (int i = 0; i < 50_000; i++) {
      sampler.of(new Vm("ended" + i, "a0", 1, 1, "", "", "", 0.3, 0.99, null, null, List.of()));
      sampler.sampledDiskWrites("ended" + i, 1);
      sampler.tick(new ArrayList<>(), false, i);
    }
    assertThat(sampler.diskWrites()).hasSizeLessThanOrEqualTo(10_000);
    assertThat(sampler.of(VM)).isSameAs(running);
  }
}
