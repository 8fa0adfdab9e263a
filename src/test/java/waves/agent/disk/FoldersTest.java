package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.qemu.HostUri;
import waves.control.proto.OfferedDisk;
import waves.site.BadInput;

class FoldersTest {
  private final Folders folders =
      new Folders(parse("&disks=/vms&store=nfs:/vms/nfs/&same=/dev/x"), "host");

  private static Map<String, Path> parse(String options) {
    return new HostUri.Form("qemu", "FOLDER", "start", "PROGRAM")
        .read(URI.create("qemu:/run?start=/start" + options))
        .diskFolders();
  }

  @ParameterizedTest
  @CsvSource({"/vms/a, ''", "/vms/nfs/a, nfs", "/vms/nfs/../a, ''", "/vms2/a,", "vms/a,", "'',"})
  void theInnermostFolderHoldsAFile(String file, @Nullable String store) {
    assertThat(folders.storeOf(file)).isEqualTo(Optional.ofNullable(store));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/etc/x", "../x", "a/../../x", ".waves/x", "nfs/x"})
  void aSourceCannotNameAPlaceOutsideTheFolder(String name) {
    assertThatIOException()
        .isThrownBy(() -> folders.place("", name))
        .withMessageContaining("no name for an image");
  }

  @Test
  void aPlainUnusedFolderIsNotTakenForAStoreThatShouldBeMountedOnIt(@TempDir Path point)
      throws IOException {
    var host = new Folders(Map.of("nfs", point), "host");
    var plain = OfferedDisk.newBuilder().setFileSystem(host.mountOf("nfs").type()).build();
    var nfs = OfferedDisk.newBuilder().setFileSystem("nfs4").build();
    assertThatIOException()
        .isThrownBy(
            () -> host.requireMounted("nfs", plain.toBuilder().setIsMounted(true).build(), false));
    host.requireMounted("nfs", plain, false);
    assertThatIOException()
        .isThrownBy(() -> host.requireMounted("nfs", nfs, false))
        .withMessageContaining("not to be mounted");
    assertThatIOException().isThrownBy(() -> host.requireMounted("nfs", plain, true));
    Files.createDirectory(point.resolve(".waves"));
    host.requireMounted("nfs", nfs, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"&disks=vms", "&store=/vms", "&disks=/a&disks=/b", "&disks=/a&store=s:/a/"})
  void anUnsoundOptionIsRefused(String options) {
    assertThatThrownBy(() -> parse(options)).isInstanceOf(BadInput.class);
  }
}
