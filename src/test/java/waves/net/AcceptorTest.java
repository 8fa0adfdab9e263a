package waves.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AcceptorTest {
  /** Prints how many peers an acceptor would take in this process. */
  static final class Limited {
    private Limited() {}

    public static void main(String[] args) throws IOException {
      try (var acceptor = new Acceptor(new Address("127.0.0.1", 0), 60_000)) {
        System.out.println(acceptor.freePlaces());
      }
    }
  }

  @Test
  void peersMayNotTakeEveryDescriptorOfTheProcess() throws Exception {
    Process limited =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1000 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Limited.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(limited.inputReader().lines()).contains("750");
    assertThat(limited.waitFor()).isZero();
  }
}
