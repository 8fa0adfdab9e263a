package waves.cli.install;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The further options of a service, which systemd splits out of one variable. */
record ServiceOptions(List<String> words) {
  /** Unlike a shell, systemd takes a backslash for an escape inside single quotes too. */
  static ServiceOptions parse(String text) {
    List<String> words = new ArrayList<>();
    for (int at = 0; at < text.length(); at++) {
      int start = at;
      var word = new StringBuilder();
      for (char quote = 0; at < text.length(); at++) {
        char next = text.charAt(at);
        if (next == '\\' && at + 1 < text.length()) {
          word.append(text.charAt(++at));
        } else if (next == quote) {
          quote = 0;
        } else if (quote == 0 && (next == '\'' || next == '"')) {
          quote = next;
        } else if (quote == 0 && Character.isWhitespace(next)) {
          break;
        } else {
          word.append(next);
        }
      }
      if (at > start) {
        words.add(word.toString());
      }
    }
    return new ServiceOptions(words);
  }

  /** The given options replace those of the same names, and the others stay. */
  ServiceOptions with(List<String> given) {
    Set<String> names = given.stream().map(ServiceOptions::name).collect(Collectors.toSet());
    List<String> all = new ArrayList<>();
    boolean stays = true;
    for (String word : words) {
      if (word.startsWith("--")) {
        stays = !names.contains(name(word));
      }
      if (stays) {
        all.add(word);
      }
    }
    all.addAll(given);
    return new ServiceOptions(all);
  }

  String text() {
    return words.stream()
        .map(word ->
            word.matches("[^\\s'\"\\\\]+")
                ? word
                : "'" + word.replaceAll("['\\\\]", "\\\\$0") + "'")
        .collect(Collectors.joining(" "));
  }

  private static String name(String word) {
    return word.split("=", 2)[0];
  }
}
