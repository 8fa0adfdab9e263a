package waves.agent.compression;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

class SizeLeakTest {
  private static final String SECRET = "token=7f3a9c51e2b84d06a1c5f09e3d7b2648";
  private static final int PAGE_BYTES = 4096;

  @TempDir Path folder;

  @Test
  @KnownBug(value = "compression-leaks-by-size", failsWith = "bytes for a right guess")
  void aCompressedStreamsSizeDoesNotTellARightGuessFromAWrongOne() throws IOException {
    assertThat(sentBytes(SECRET, true))
        .as("bytes for a right guess")
        .isEqualTo(sentBytes("token=c4d81b07f6a2935e8b0d47a61fe3925c", true));
  }

  @Test
  void byDefaultAStreamsSizeDoesNotTellARightGuessFromAWrongOne() throws IOException {
    boolean compressed = !compressed("", "").isEmpty();
    assertThat(sentBytes(SECRET, compressed))
        .as("bytes for a right guess")
        .isEqualTo(sentBytes("token=c4d81b07f6a2935e8b0d47a61fe3925c", compressed));
  }

  @Test
  void onlyWhatTheFilesAskForIsCompressed() throws IOException {
    assertThat(compressed("", "yes")).containsExactly("web");
    assertThat(compressed("", "no")).isEmpty();
    assertThat(compressed("compression: true", "")).containsExactly("web", "db");
    assertThat(compressed("compression: true", "no")).containsExactly("db");
    assertThat(compressed("compression: false", "yes")).isEmpty();
  }

  /** The VMs that may be, with a line added to the settings and a word in the row of one. */
  private List<String> compressed(String setting, String ofWeb) throws IOException {
    Path demo = Path.of("examples/demo");
    Files.writeString(
        folder.resolve("site.yaml"), Files.readString(demo.resolve("site.yaml")) + setting);
    Files.writeString(folder.resolve("hosts.csv"), Files.readString(demo.resolve("hosts.csv")));
    Files.writeString(
        folder.resolve("vms.csv"),
        "vm,host,memory_gib,vcpus,compress\nweb,a-1,1,1,%s\ndb,a-1,1,1,\n".formatted(ofWeb));
    Site site = SiteReader.read(folder);
    return site.vms().stream().filter(site::mayCompress).map(Vm::name).toList();
  }

  /** For two pages: one with the secret, and one with text that a stranger chose. */
  private static int sentBytes(String guess, boolean compressed) throws IOException {
    ByteBuffer memory = ByteBuffer.allocateDirect(2 * PAGE_BYTES);
    memory.put(0, SECRET.getBytes(US_ASCII)).put(PAGE_BYTES, guess.getBytes(US_ASCII));
    if (!compressed) {
      return memory.remaining();
    }
    ByteBuffer wire = ByteBuffer.allocateDirect(4 * PAGE_BYTES);
    try (var codec = new ZstdCodec()) {
      codec.compress(memory, wire, Effort.USUAL);
    }
    return wire.position();
  }
}
