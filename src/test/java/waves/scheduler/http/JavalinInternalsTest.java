package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class JavalinInternalsTest {
  @Test
  void theFirstRequestsFindTheServletsSettingsBuilt() {
    assertThat(hasSettings(JavalinInternals::start)).isTrue();
  }

  /** Once this fails, {@link JavalinInternals} can go. */
  @Test
  void javalinByItselfLeavesThemToTheFirstRequests() {
    assertThat(hasSettings(Javalin::start)).isFalse();
  }

  private static boolean hasSettings(Function<Consumer<JavalinConfig>, Javalin> start) {
    Javalin javalin =
        start.apply(config -> {
          config.startup.showJavalinBanner = false;
          config.startup.showOldJavalinVersionWarning = false;
          config.jetty.host = "127.0.0.1";
          config.jetty.port = 0;
        });
    try {
      return JavalinInternals.servletSettings(javalin).isInitialized();
    } finally {
      javalin.stop();
    }
  }
}
