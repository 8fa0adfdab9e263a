package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class DomainDefinitionsTest {
  @Test
  void onlyAConsoleThatHadAPasswordIsLockedAndThePasswordIsNotKept() throws IOException {
    String xml =
        "<domain><devices><graphics type='spice'/><graphics type='vnc'%s/></devices></domain>";

    assertThat(
            DomainDefinitions.withConsolesLocked(
                xml.formatted(""), xml.formatted(" passwd='hunter2'")))
        .contains("<graphics type=\"spice\"/>", "passwd=\"expired\" passwdValidTo=\"2000-01-01")
        .doesNotContain("hunter2");
  }
}
