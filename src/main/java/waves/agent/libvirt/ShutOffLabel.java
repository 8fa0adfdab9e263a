package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import waves.site.Json;

/**
 * The text of {@link Mark#SHUT_OFF}: what any later agent must know of a shut-off guest's move. It
 * is in the stored definition, so it outlasts a reboot as the {@link Bar} does.
 *
 * @param digest of the definition and its autostart, as they were sent or stored
 * @param files the paths that an arrival writes
 */
record ShutOffLabel(long attempt, Stage stage, String digest, List<String> files) {
  /** How far the move has come on this host. */
  enum Stage {
    /** At the source, once it is barred. */
    SENT,
    RECEIVING,
    /** All its files are here and synced. */
    WHOLE,
    /** Its bar may have been lifted here, so it may have run. */
    ORDERED
  }

  static Optional<ShutOffLabel> read(Libvirt libvirt, Domain domain) throws IOException {
    String text = Mark.SHUT_OFF.read(libvirt, domain).orElse(null);
    try {
      return text == null
          ? Optional.empty()
          : Optional.of(
              Json.MAPPER.readValue(Base64.getDecoder().decode(text), ShutOffLabel.class));
    } catch (IllegalArgumentException | JsonProcessingException editedByHand) {
      return Optional.empty();
    }
  }

  static String digestOf(Definition definition) {
    return DomainDescription.digest(definition.toString());
  }

  /** It waits for a start that is under way. */
  void write(Libvirt libvirt, Domain domain) throws IOException {
    Mark.SHUT_OFF.write(libvirt, domain, text());
  }

  String text() throws IOException {
    return Base64.getEncoder().encodeToString(Json.MAPPER.writeValueAsBytes(this));
  }

  @JsonIgnore
  boolean isIncomplete() {
    return stage == Stage.RECEIVING;
  }

  ShutOffLabel at(Stage next) {
    return new ShutOffLabel(attempt, next, digest, files);
  }

  ShutOffLabel of(Definition definition) {
    return new ShutOffLabel(attempt, stage, digestOf(definition), files);
  }
}
