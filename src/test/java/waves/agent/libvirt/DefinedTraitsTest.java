package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Element;
import waves.agent.disk.DiskAddress;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;

/** Nothing that a definition says of a disk is dropped by its copy. */
class DefinedTraitsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          lun  | <source dev='/dev/sdb'/>                                    | passed through
          disk | <source name='p/i'><encryption engine='librbd'/></source>   | encrypted
          disk | <source name='p/i'/><encryption engine='librbd'/>           | encrypted
          disk | <source file='/i'/><backingStore><source name='p/i'><encryption/></source></backingStore> | encrypted
          disk | <source name='t/1'><initiator/></source>                    | source/initiator
          disk | <source dev='/dev/sdb'><reservations/></source>             | source/reservations
          disk | <source file='/i' fdgroup='g'/>                             | source/@fdgroup
          disk | <source file='/i'/><invention/>                             | invention
          """)
  void aDiskIsNeitherSentNorTakenFlattenedWith(String role, String children, String reason)
      throws IOException {
    Element disk = Xml.parse("<disk device='%s'>%s</disk>".formatted(role, children));
    for (Copying way : new Copying[] {Copying.FLAT_LIVE, Copying.FLAT_IDLE, Copying.VOLUME_IDLE}) {
      assertThat(ProvedKinds.obstacle(DefinedTraits.of(disk), way)).contains(reason);
    }
    assertThatThrownBy(() -> DiskSources.clear(disk))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aDiskThatItsGuestMayBootWithoutStaysSo() throws IOException {
    Element disk =
        Xml.parse("<disk device='disk'><source file='/old' startupPolicy='optional'/></disk>");
    DiskSources.clear(disk);
    DiskSources.set(disk, DiskAddress.ofPath("/new"));
    assertThat(Xml.print(disk)).contains("<source file=\"/new\" startupPolicy=\"optional\"/>");
  }
}
