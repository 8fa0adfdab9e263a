package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Element;

/** The definitions are as libvirt 9.0 stores them. */
final class OlderLibvirtTest {
  @ParameterizedTest
  @CsvSource({
    "<os firmware='efi'/>, var/lib/libvirt/qemu/nvram/db_VARS.fd",
    "<os firmware='efi'><nvram template='/t.fd'/></os>, var/lib/libvirt/qemu/nvram/db_VARS.fd",
    "<os firmware='efi'><nvram>/own.fd</nvram></os>, /own.fd",
    "<os firmware='efi'><loader stateless='yes'/></os>,",
    "<os firmware='bios'/>,"
  })
  void aGuestHasTheNvramThatItsNextStartWouldUse(String os, String file, @TempDir Path root)
      throws IOException {
    Element domain = Xml.parse("<domain><name>db</name>%s</domain>".formatted(os));
    assertThat(new StatePlaces(root).of(List.of(domain)))
        .isEqualTo(file == null ? List.of() : List.of(root.resolve(file)));
  }

  @Test
  void anEmptyStandInHasAcpiIfItsGuestHas() throws IOException {
    Element standIn = Xml.parse("<domain/>");
    Platform.keepAcpi(
        Xml.parse("<domain><os><type arch='x86_64'/></os><features><acpi/></features></domain>"),
        standIn);
    assertThat(Xml.child(Xml.child(standIn, "features"), "acpi")).isNotNull();
  }
}
