package waves.agent.qemu;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import waves.site.BadInput;

/**
 * The parts of {@code SCHEME:PATH?NAME=OPTION[&only=TEXT]}.
 *
 * @param only see {@link UndrivenGuests}
 */
public record HostUri(Path path, Path option, String only) {
  private static final String ONLY = "&only=";

  /** One driver's words for the parts. */
  public record Form(String scheme, String pathLabel, String optionName, String optionLabel) {
    public URI write(HostUri parts) {
      String query = optionName + "=" + parts.option + ONLY + parts.only;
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
      return new HostUri(
          Path.of(uri.getPath()), Path.of(values[0]), values.length > 1 ? values[1] : "");
    }
  }
}
