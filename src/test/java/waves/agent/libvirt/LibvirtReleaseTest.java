package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LibvirtReleaseTest {
  private static final long SOURCE = 11_003_000;

  private static List<Need> needs(String os, String backend) throws IOException {
    return LibvirtRelease.of(
        Xml.parse(
            "<domain><os>%s</os><devices><tpm><backend type='emulator' version='2.0'>%s</backend></tpm></devices></domain>"
                .formatted(os, backend)),
        SOURCE);
  }

  @Test
  void anOrdinaryUefiGuestGoesToAnyRelease() throws IOException {
    assertThat(
            needs(
                "<loader readonly='yes' type='pflash' format='raw'>/c</loader>"
                    + "<nvram template='/t' templateFormat='raw' format='raw'>/v</nvram>",
                "<profile name='default-v1'/>"))
        .isEmpty();
  }

  @Test
  void stateThatAnOlderReleaseWouldMisplaceNeedsOneThatKnowsIt() throws IOException {
    assertThat(needs("<nvram format='qcow2'>/v</nvram>", "<source type='dir' path='/tpm'/>"))
        .containsExactly(
            new LibvirtRelease("nvram/@format", 9_002_000),
            new LibvirtRelease("tpm/source", 10_009_000));
  }

  @Test
  void aPartThatNobodyHasListedNeedsTheSourcesRelease() throws IOException {
    assertThat(needs("", "<vault/>")).containsExactly(new LibvirtRelease("tpm/vault", SOURCE));
  }
}
