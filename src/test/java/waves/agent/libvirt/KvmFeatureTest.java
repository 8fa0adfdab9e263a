package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;
import waves.agent.libvirt.KvmFeature.Kind;

/** The documents follow libvirt's schemas. None came from a host with KVM. */
final class KvmFeatureTest {
  private static final Platform KVM = new Platform("kvm", "x86_64", "q35");

  @Test
  void aSetFrequencyAndTheEnlightenmentsThatLibvirtListsAreAskedFor() throws IOException {
    Element domain =
        Xml.parse(
            """
            <domain type='kvm'><os><type arch='x86_64' machine='q35'/></os>
            <clock><timer name='rtc'/><timer name='tsc' frequency='2400000000'/></clock>
            <features><hyperv><evmcs state='on'/><vapic state='off'/><unlisted state='on'/></hyperv>
            </features></domain>
            """);
    assertThat(KvmFeature.stated(domain, offering("evmcs", "vapic")))
        .containsExactly(
            new KvmFeature(KVM, Kind.TSC_FREQUENCY, "2400000000"),
            new KvmFeature(KVM, Kind.HYPER_V, "evmcs"));
  }

  @Test
  void aHostMustScaleItsTscOrHaveNearlyTheSame() throws IOException {
    var need = new KvmFeature(KVM, Kind.TSC_FREQUENCY, "2400000000");
    String counter = "<counter name='tsc' frequency='%d' scaling='%s'/>";
    assertThat(objection(need, counter.formatted(2_400_500_000L, "no"))).isEmpty();
    assertThat(objection(need, counter.formatted(2_000_000_000L, "yes"))).isEmpty();
    assertThat(objection(need, "")).isEmpty();
    assertThat(objection(need, counter.formatted(2_400_700_000L, "no")))
        .contains("it cannot give a guest a TSC of 2400000000 Hz");
  }

  @Test
  void aHostMustHaveTheGuestsAddressWidth() throws IOException {
    var need = new KvmFeature(KVM, Kind.ADDRESS_WIDTH, "46");
    assertThat(objection(need, "<maxphysaddr mode='emulate' bits='46'/>")).isEmpty();
    assertThat(objection(need, "")).isEmpty();
    assertThat(objection(need, "<maxphysaddr mode='emulate' bits='39'/>")).isPresent();
  }

  @Test
  void aHostThatListsEnlightenmentsMustListTheGuests() throws IOException {
    var need = new KvmFeature(KVM, Kind.HYPER_V, "evmcs");
    assertThat(need.objection(null, offering("vapic", "evmcs"))).isEmpty();
    assertThat(need.objection(null, Xml.parse("<domainCapabilities/>"))).isEmpty();
    assertThat(need.objection(null, offering("vapic"))).isPresent();
  }

  private static Optional<String> objection(KvmFeature need, String cpu) throws IOException {
    return need.objection(Xml.parse("<host><cpu>" + cpu + "</cpu></host>"), offering());
  }

  private static Element offering(String... enlightenments) throws IOException {
    List<String> values = List.of(enlightenments);
    return Xml.parse(
        "<domainCapabilities><features><hyperv supported='yes'><enum name='features'><value>%s</value></enum></hyperv></features></domainCapabilities>"
            .formatted(String.join("</value><value>", values)));
  }
}
