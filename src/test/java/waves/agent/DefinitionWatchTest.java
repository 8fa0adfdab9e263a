package waves.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.GuestDefinitions;
import waves.control.proto.GuestDefinition;
import waves.control.proto.ToScheduler;
import waves.net.PackedDefinitions;

class DefinitionWatchTest implements GuestDefinitions {
  private static final String HUNG = "hung";

  private final Map<String, String> xml = new HashMap<>(Map.of("mail", "<mail/>"));
  private final DefinitionWatch watch = new DefinitionWatch(this, () -> 1);

  @Override
  public Set<String> defined() {
    return Set.copyOf(xml.keySet());
  }

  @Override
  public Optional<GuestDefinition> definitionOf(String vm) {
    return Optional.ofNullable(xml.get(vm))
        .filter(text -> !text.equals(HUNG))
        .map(text -> GuestDefinition.newBuilder().setVm(vm).setXml(text).build());
  }

  private List<String> reportedAfter(int looks) throws IOException {
    ToScheduler report = null;
    for (int i = 0; i < looks; i++) {
      report = watch.look();
    }
    return PackedDefinitions.unpack(requireNonNull(report).getDefinitions()).stream()
        .map(GuestDefinition::getXml)
        .toList();
  }

  @Test
  void aNewGuestIsReportedAtOnceAnEditSoonAndAHungGuestAsItLastWas() throws IOException {
    assertThat(watch.look()).isSameAs(watch.look());

    xml.put("wiki", "<wiki/>");
    assertThat(reportedAfter(1)).containsExactly("<mail/>", "<wiki/>");
    xml.putAll(Map.of("mail", "<edited/>", "wiki", HUNG));
    assertThat(reportedAfter(DefinitionWatch.LOOKS_BETWEEN_READS))
        .containsExactly("<edited/>", "<wiki/>");
    xml.remove("mail");
    assertThat(reportedAfter(1)).containsExactly("<wiki/>");
  }
}
