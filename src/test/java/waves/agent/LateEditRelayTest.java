package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.LateEdits;
import waves.control.proto.Attempt;
import waves.control.proto.Letter;
import waves.control.proto.ToScheduler;
import waves.net.ProcessClock;

final class LateEditRelayTest {
  private static final Attempt MOVE =
      Attempt.newBuilder().setId(7).setVm("db").setSource("a").setDestination("b").build();

  private final Map<String, LateEditRelay> hosts = new ConcurrentHashMap<>();
  private final List<String> steps = new CopyOnWriteArrayList<>();

  @Test
  void theSourceHearsThatItsEditWasTaken() {
    agent("b").landed(MOVE);
    agent("a").forward(MOVE);
    assertThat(steps).contains("b took a's edit of db").contains("a delivered");
  }

  @Test
  void noOtherHostCanRedefineTheGuest() {
    agent("b").landed(MOVE);
    agent("c").forward(MOVE);
    assertThat(steps).isEmpty();
  }

  private LateEditRelay agent(String host) {
    var edits =
        new LateEdits() {
          @Override
          public void forwardEdit(String vm, long attempt, Courier courier) throws IOException {
            courier.deliver((host + "'s edit").getBytes(UTF_8));
            steps.add(host + " delivered");
          }

          @Override
          public void takeEdit(String vm, long attempt, byte[] edit) {
            steps.add("%s took %s of %s".formatted(host, new String(edit, UTF_8), vm));
          }
        };
    Uplink scheduler =
        Reflection.newProxy(
            Uplink.class,
            (_, _, arguments) -> {
              Letter letter = ((ToScheduler) arguments[0]).getLetter();
              Objects.requireNonNull(hosts.get(letter.getHost()))
                  .received(letter.toBuilder().setHost(host).build());
              return null;
            });
    var relay =
        new LateEditRelay(
            new Machinery(
                Reflection.newProxy(Hypervisor.class, (_, _, _) -> Optional.of(edits)),
                new CommandQueues(),
                new AgentLoop(ProcessClock.machine()),
                scheduler,
                new PauseTimes(_ -> Optional.empty())));
    hosts.put(host, relay);
    return relay;
  }
}
