package waves.control.leader.impediments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class MisfitsTest {
  private final Misfits misfits = new Misfits(_ -> {});

  @Test
  void hostsAreAskedOnlyIfOneCanTellAndAgainOnlyWhileOneLacksSomething() {
    misfits.review();
    assertThat(misfits.takeTurn(0)).isFalse();
    misfits.heard("a");
    assertThat(misfits.takeTurn(0)).isTrue();
    misfits.review();
    assertThat(misfits.takeTurn(1)).as("while a check runs").isFalse();
    misfits.found(List.of(), _ -> Set.of("b"), true, 2);
    assertThat(misfits.takeTurn(9)).as("while the agents rest").isFalse();
    assertThat(misfits.takeTurn(10)).isTrue();

    misfits.found(List.of(lack("bridge", "b")), _ -> Set.of("b"), true, 10);
    assertThat(misfits.takeTurn(39)).isFalse();
    assertThat(misfits.takeTurn(40)).isTrue();
    misfits.found(List.of(), _ -> Set.of("b"), true, 40);
    misfits.heard("a");
    assertThat(misfits.takeTurn(1e6)).isFalse();
  }

  @Test
  void aGuestHasNoDestinationIfEachLacksADifferentThing() {
    misfits.found(
        List.of(lack("bridge", "b"), lack("secret", "c")), _ -> Set.of("b", "c"), true, 0);
    assertThat(misfits.homeless()).containsOnlyKeys("web");
    misfits.keepOnly((_, host) -> !host.equals("a"));
    assertThat(misfits.homeless()).isEmpty();
    assertThat(misfits.bars("web", "b")).isFalse();
  }

  private static Misfit lack(String need, String host) {
    return new Misfit(need, Map.of("web", "a"), new TreeMap<>(Map.of(host, "it has no " + need)));
  }
}
