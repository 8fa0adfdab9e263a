package waves;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A test may be expected to fail only for a bug of which users are told. */
class KnownIssuesTest {
  private static final Pattern MARK = Pattern.compile("@KnownBug\\(\\s*(?:value = )?\"([^\"]+)\"");

  @Test
  void theKnownIssuesNameTheBugOfEveryTestThatIsExpectedToFail() throws IOException {
    Set<String> bugs = new TreeSet<>();
    try (Stream<Path> sources = Files.walk(Path.of("src/test/java"))) {
      for (Path source : sources.filter(Files::isRegularFile).toList()) {
        MARK.matcher(Files.readString(source)).results().forEach(mark -> bugs.add(mark.group(1)));
      }
    }
    String page = Files.readString(Path.of("docs/known-issues.md"));

    assertThat(bugs).isNotEmpty().filteredOn(bug -> !page.contains("`" + bug + "`")).isEmpty();
  }
}
