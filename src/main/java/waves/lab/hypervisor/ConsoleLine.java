package waves.lab.hypervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A line between the lab and a hypervisor's console: URL-encoded words. */
public final class ConsoleLine {
  private ConsoleLine() {}

  public static String of(List<?> words) {
    return words.stream()
        .map(word -> URLEncoder.encode(word.toString(), UTF_8))
        .collect(Collectors.joining(" "));
  }

  public static List<String> words(String line) {
    return Stream.of(line.strip().split(" +")).map(word -> URLDecoder.decode(word, UTF_8)).toList();
  }
}
