package waves;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class LauncherIT {
  @ParameterizedTest
  @ValueSource(strings = {"LANG=", "LC_ALL=C", "LANG=xx_XX.UTF-8"})
  void namesKeepTheirLettersWithoutAUsableLocale(String locale) throws Exception {
    String script =
        "source tools/java.sh; java_home=$0; run_waves target/waves.jar none $'b\\303\\274ro'";
    Process waves =
        new ProcessBuilder(
                "env", "-i", locale, "bash", "-c", script, System.getProperty("java.home"))
            .redirectErrorStream(true)
            .start();
    assertThat(new String(waves.getInputStream().readAllBytes(), UTF_8)).contains("büro");
  }
}
