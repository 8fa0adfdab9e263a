package waves.agent.qemu;

import com.google.common.base.Splitter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import waves.site.BadInput;

/**
 * The parts of {@code SCHEME:PATH?NAME=OPTION[&same=NAME]...[&only=TEXT]}.
 *
 * @param same the beginnings of disks' names that the operator says lead to the same volumes here
 *     as on other hosts
 * @param only see {@link UndrivenGuests}
 */
public record HostUri(Path path, Path option, List<String> same, String only) {
  private static final String SAME = "&same=";
  private static final String ONLY = "&only=";

  public HostUri(Path path, Path option, String only) {
    this(path, option, List.of(), only);
  }

  /** One driver's words for the parts. */
  public record Form(String scheme, String pathLabel, String optionName, String optionLabel) {
    public URI write(HostUri parts) {
      String query =
          optionName
              + "="
              + parts.option
              + String.join("", parts.same.stream().map(SAME::concat).toList())
              + ONLY
              + parts.only;
      try {
        return new URI(scheme, null, parts.path.toString(), query, null);
      } catch (URISyntaxException e) {
        throw new IllegalArgumentException(e);
      }
    }

    public HostUri read(URI uri) {
      String query = uri.getQuery();
      if (uri.isOpaque()
          || uri.getAuthority() != null
          || query == null
          || !query.startsWith(optionName + "=/")) {
        throw new BadInput(
            "%s should be %s:%s?%s=%s, with two absolute paths"
                .formatted(uri, scheme, pathLabel, optionName, optionLabel));
      }
      String[] values = query.substring(optionName.length() + 1).split(ONLY, 2);
      List<String> names = Splitter.on(SAME).splitToList(values[0]);
      if (names.contains("")) {
        throw new BadInput(uri + " should have the beginning of a disk's name after " + SAME);
      }
      return new HostUri(
          Path.of(uri.getPath()),
          Path.of(names.getFirst()),
          names.subList(1, names.size()),
          values.length > 1 ? values[1] : "");
    }
  }
}
