package waves.agent.bare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.site.Json;

final class QemuDescriptionTest {
  /** All that an agent of the last release writes and reads. */
  record Earlier(List<OpenDisks.Drive> drives) {}

  private final OpenDisks disks = new OpenDisks(List.of(new OpenDisks.Drive("d", "/d", List.of())));

  @Test
  void anEarlierAgentReadsOneWithMemoryFiles() throws IOException {
    var sent = new QemuDescription(disks, List.of("file"), null);
    assertThat(Json.MAPPER.readValue(sent.write(), Earlier.class).drives())
        .isEqualTo(disks.drives());
    assertThat(QemuDescription.read(sent.write())).isEqualTo(sent);
  }

  @Test
  void thatOfAnEarlierAgentIsRead() throws IOException {
    assertThat(QemuDescription.read(Json.MAPPER.writeValueAsBytes(new Earlier(disks.drives()))))
        .isEqualTo(new QemuDescription(disks, List.of(), null));
    assertThat(
            QemuDescription.read("{\"drives\":[],\"memory_files\":[\"f\"]}".getBytes(UTF_8))
                .postscript())
        .containsExactly("f");
  }
}
