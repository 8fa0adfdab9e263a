package waves.agent.libvirt;

import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.QemuFolder;
import waves.agent.storage.Machine;
import waves.site.Json;

/**
 * A host's {@link DomainNote}s, one for each VM. A power cut can undo a change to one, so they
 * count only until the machine reboots.
 */
final class Notes {
  private static final Logger LOG = LoggerFactory.getLogger(Notes.class);

  /** It is made ahead, since the first note may be read while its guest is stopped. */
  private static final ObjectReader NOTE = Json.MAPPER.readerFor(DomainNote.class);

  private final Path folder;
  private final String boot;

  Notes(Path folder) throws IOException {
    this.folder = folder;
    boot = Machine.bootId();
  }

  /** One of a VM's files, whose name is short however long the VM's is. */
  Path file(String vm, String kind) {
    return folder.resolve(DomainDescription.digest(vm) + "." + kind);
  }

  Optional<DomainNote> read(String vm) throws IOException {
    return read(file(vm, boot));
  }

  Optional<DomainNote> read(String vm, long attempt) throws IOException {
    return read(vm).filter(note -> note.attempt() == attempt);
  }

  List<DomainNote> all() throws IOException {
    List<DomainNote> notes = new ArrayList<>();
    for (Path file : files(boot)) {
      read(file).ifPresent(notes::add);
    }
    return notes;
  }

  /** Each VM's {@linkplain #file file} of that kind. */
  List<Path> files(String kind) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*." + kind)) {
      return ImmutableList.copyOf(files);
    }
  }

  synchronized void write(DomainNote note) throws IOException {
    try {
      Json.write(file(note.vm(), boot), note);
    } catch (IOException e) {
      throw new IOException(
          "the agent cannot write in %s: %s".formatted(folder, e.getMessage()), e);
    }
  }

  /** Does nothing if the attempt has no note. */
  synchronized void change(String vm, long attempt, UnaryOperator<DomainNote> change)
      throws IOException {
    Optional<DomainNote> note = read(vm, attempt);
    if (note.isPresent()) {
      write(change.apply(note.get()));
    }
  }

  synchronized void rewrite(String vm) throws IOException {
    if (read(vm).orElse(null) instanceof DomainNote note) {
      write(note);
    }
  }

  synchronized void forget(String vm, long attempt) throws IOException {
    if (read(vm, attempt).isPresent()) {
      Files.delete(file(vm, boot));
    }
  }

  /**
   * Takes over what the first release's agent left: a mark for each copy that it had not resumed,
   * and each definition that it had yet to store.
   */
  void inherit(Libvirt libvirt) throws IOException {
    var earlier = new QemuFolder(folder);
    for (String vm : earlier.vms("unrun")) {
      String[] words = Files.readString(earlier.file(vm, "unrun")).strip().split(" ");
      if (words.length == 2 && words[1].equals(boot)) {
        write(
            new DomainNote(
                vm,
                Long.parseLong(words[0]),
                true,
                DomainNote.Stage.UNRUN,
                null,
                Autostart.OFF,
                null,
                null,
                0,
                null,
                null));
      }
      Files.delete(earlier.file(vm, "unrun"));
    }
    for (String vm : earlier.vms("xml")) {
      inheritDefinition(libvirt, vm, earlier.file(vm, "xml"));
    }
  }

  /** It is stored only for the guest that it came with. */
  private void inheritDefinition(Libvirt libvirt, String vm, Path file) {
    try {
      String xml = Files.readString(file);
      Domain domain = libvirt.find(vm).filter(Domain::isActive).orElse(null);
      var definitions = new DefinitionMover(libvirt);
      if (domain != null
          && domain.uuid().equals(Xml.uuid(Xml.parse(xml)))
          && definitions.read(domain).xml().isEmpty()) {
        definitions.inherit(xml, read(vm).isEmpty());
      }
      Files.delete(file);
    } catch (IOException e) {
      LOG.warn("cannot store the definition in {} cause=\"{}\"", file, e.getMessage());
    }
  }

  private static Optional<DomainNote> read(Path file) throws IOException {
    try {
      return Optional.of(NOTE.readValue(Files.readAllBytes(file)));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }
}
