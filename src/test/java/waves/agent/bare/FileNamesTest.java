package waves.agent.bare;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.site.Json;

final class FileNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          host_device | /dev/sdb | /dev/sdb
          nbd | nbd://filer:10809/web | nbd://filer:10809/web
          nbd | nbd+unix:///web?socket=/run/nbd | nbd:///run/nbd/web
          nbd | json:{"server": {"type": "inet", "host": "fd00::1", "port": "9"}, "export": "web"} | nbd://[fd00::1]:9/web
          ssh | ssh://root@filer:22/vms/web?host_key_check=no | ssh://filer:22/vms/web
          rbd | json:{"pool": "vms", "image": "web", "server": [{"host": "a", "port": "1"}, {"host": "b", "port": "1"}]} | rbd://a:1,b:1/vms/web
          iscsi | json:{"lun": "1", "portal": "filer:3260", "target": "iqn.x"} | iscsi://filer:3260/iqn.x/1
          """)
  void aNodesFileNamesItsServersAndItsImage(String driver, String file, String words)
      throws IOException {
    assertThat(FileNames.disk(Json.MAPPER.valueToTree(Map.of("drv", driver, "file", file))).words())
        .isEqualTo(words);
  }
}
