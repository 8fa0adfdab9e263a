package waves.agent.libvirt;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.w3c.dom.Element;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.OwnerActedException;
import waves.control.proto.OfferState;
import waves.site.Json;

/**
 * One VM's folder, which the agent shares with a control plane's driver.
 *
 * <p>The agent writes {@code booking}. The driver keeps {@code migration} until its records are
 * right, and then renames it to {@code closed}. Meanwhile {@code failure} says why its last try
 * failed. Either may make {@code unwanted}.
 *
 * <p>The offer holds the definition that the control plane wants at the destination. Its name says
 * who has it. The driver makes its {@code draft} {@code open}, and rolls back only once it has
 * renamed that to {@code withdrawn}. An attempt renames it to {@code taken-ATTEMPT}, and its
 * outcome renames that back, or to {@code landed}. So no move that can still commit is ever rolled
 * back. If the log has lost that outcome, the agent makes {@code forgotten}, and the driver looks
 * for the guest at the destination.
 *
 * <p>The offer of a cold migration is empty, since the control plane defines the guest anew once it
 * has landed.
 */
record Offer(Path folder) {
  /** What the driver knows of a booking. */
  record Terms(long id, String destination) {}

  /** Whether a control plane has put its mark on that definition. */
  static boolean isNeededFor(Element domain) {
    return Xml.children(Xml.child(domain, "metadata"), ".*").stream()
        .map(mark -> Strings.nullToEmpty(mark.getNamespaceURI()))
        .anyMatch(namespace -> namespace.startsWith("http://openstack.org/xmlns/libvirt/nova/"));
  }

  Optional<Terms> terms() throws IOException {
    return has("booking")
        ? Optional.of(
            Json.MAPPER.readValue(Files.readAllBytes(folder.resolve("booking")), Terms.class))
        : Optional.empty();
  }

  void note(Terms terms) throws IOException {
    Files.createDirectories(folder);
    // The driver is another user of the folder's group, which its own files then get too.
    Files.setAttribute(folder, "unix:mode", 02770);
    Folders.save(folder.resolve("booking"), terms);
    Folders.sync(folder.resolve(".."));
  }

  OfferState state() {
    if (isUnderWay()) {
      return isUnwanted() || has("draft") ? OfferState.CLOSING : OfferState.OFFERED;
    }
    return has("closed") ? OfferState.CLOSED : OfferState.NOTED;
  }

  boolean isUnderWay() {
    return has("migration");
  }

  /** Why the driver has yet to get its records right, or empty. */
  String failure() throws IOException {
    return isUnderWay() && has("failure") ? Files.readString(folder.resolve("failure")) : "";
  }

  void askBack() throws IOException {
    if (!isUnwanted()) {
      Folders.save(folder.resolve("unwanted"), "");
    }
  }

  void markForgotten() throws IOException {
    if (!has("forgotten")) {
      Folders.save(folder.resolve("forgotten"), "");
    }
  }

  boolean isUnwanted() {
    return has("unwanted");
  }

  /** The log admits an attempt only once the VM's earlier ones can no longer commit. */
  void take(long booking, long attempt) throws IOException {
    if (terms().filter(terms -> terms.id == booking).isEmpty()
        || isUnwanted()
        || !rename(taken().orElse(folder.resolve("open")), "taken-" + attempt)) {
      throw new IOException("its control plane does not offer the move");
    }
  }

  /** The definition of an offer that an attempt has taken, or empty. */
  String xml() throws IOException {
    return taken().orElse(null) instanceof Path file ? Files.readString(file) : "";
  }

  /**
   * Throws unless an attempt has taken an offer of that kind. A guest may stop or start after the
   * control plane was asked, and its offer is then given up so that it is booked again.
   */
  void requireTaken(String vm, boolean cold) throws IOException {
    if (taken().isEmpty()) {
      throw new IOException(
          vm + " is Nova's, which has not offered it: give the schedulers --cloud");
    } else if (xml().isEmpty() != cold) {
      askBack();
      throw new OwnerActedException(
          "%s was %s after Nova was asked to move it".formatted(vm, cold ? "shut off" : "started"));
    }
  }

  /** Throws if the control plane has asked for an offer back that an attempt holds. */
  void requireWanted() throws IOException {
    if (isUnwanted() && taken().isPresent()) {
      throw new IOException("its control plane has withdrawn the move");
    }
  }

  void settle(long attempt, Ending ending) throws IOException {
    if (ending == Ending.LEFT || ending == Ending.STAYED) {
      var _ = rename(folder.resolve("taken-" + attempt), ending == Ending.LEFT ? "landed" : "open");
    }
  }

  void release() throws IOException {
    if (taken().orElse(null) instanceof Path file) {
      var _ = rename(file, "open");
    }
  }

  /** The driver sees the whole folder or none of it. */
  void remove() throws IOException {
    Path hidden = Files.move(folder, folder.resolveSibling("." + UUID.randomUUID()), ATOMIC_MOVE);
    MoreFiles.deleteRecursively(hidden);
  }

  Optional<Path> taken() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "taken-*")) {
      return Streams.stream(files).findAny();
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  private boolean has(String name) {
    return Files.exists(folder.resolve(name));
  }

  private boolean rename(Path file, String name) throws IOException {
    try {
      Files.move(file, folder.resolve(name), ATOMIC_MOVE);
    } catch (NoSuchFileException anothersTurn) {
      return false;
    }
    Folders.sync(folder);
    return true;
  }
}
