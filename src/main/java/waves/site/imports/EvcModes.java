package waves.site.imports;

import java.util.List;
import java.util.Locale;

/** VMware's CPU baselines. A host that offers one offers its vendor's earlier ones too. */
final class EvcModes {
  private static final List<List<String>> OLDEST_FIRST =
      List.of(
          of(
              "intel",
              "merom penryn nehalem westmere sandybridge ivybridge haswell broadwell skylake"
                  + " cascadelake icelake sapphirerapids"),
          of(
              "amd",
              "rev-e rev-f greyhound-no3dnow greyhound bulldozer piledriver steamroller zen zen2"
                  + " zen3 zen4"));

  private EvcModes() {}

  /** The labels that a VM which runs in this mode needs: none, if the cell is empty. */
  static List<String> needed(String mode) {
    return mode.isEmpty() ? List.of() : List.of(Export.label(mode.toLowerCase(Locale.ROOT)));
  }

  /** A mode that is not known here offers only itself. */
  static List<String> offered(String mode) {
    String key = mode.toLowerCase(Locale.ROOT);
    return OLDEST_FIRST.stream()
        .filter(modes -> modes.contains(key))
        .findAny()
        .map(modes -> modes.subList(0, modes.indexOf(key) + 1))
        .orElse(needed(mode));
  }

  private static List<String> of(String vendor, String generations) {
    return List.of(generations.split(" ")).stream().map(name -> vendor + "-" + name).toList();
  }
}
