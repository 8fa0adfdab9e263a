package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShelfTest {
  @Test
  void anAttemptWithTheNumberOfAnEarlierOneSetsItsImageAsideToo(@TempDir Path folder)
      throws IOException {
    var shelf = new Shelf(new Folders(Map.of("", folder), "a"));
    Path image = folder.resolve("image");
    for (String content : List.of("first", "second")) {
      shelf.expect("vm", 2, 0, "", Files.writeString(image, content), Long.MAX_VALUE);
      shelf.take("vm", 2);
      assertThat(image).doesNotExist();
    }
    assertThat(shelf.list("", _ -> true))
        .extracting(aside -> Files.readString(Path.of(aside.getPath())))
        .containsExactlyInAnyOrder("first", "second");
  }
}
