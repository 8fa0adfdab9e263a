package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import waves.agent.storage.Machine;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * Keeps libvirt from launching a QEMU under a leaving guest's name, whatever definition it is
 * given. A {@link Bar} is part of the definition, so its owner removes it by defining the guest
 * anew or reverting it, and {@code virsh create} never reads it. A block is outside the definition,
 * needs no process, and does not depend on where the guest's disks are.
 *
 * <p>Before libvirt lets a new QEMU run, it writes a draft of the domain's status and renames that.
 * A folder of the draft's name makes that write fail, and with it the launch. Both the folder and
 * its note end with a reboot, after which the bar stands alone until the agent is back. See
 * journal/launch-block.md.
 */
record LaunchBlocks(Notes notes, StatePlaces places) {
  /**
   * It is written before the folder is made, and removed after it. The agent goes by it alone,
   * since the daemon may have a {@code /run} of its own.
   *
   * @param stands false while the folder is being made or removed
   */
  private record Note(String vm, UUID uuid, long attempt, boolean stands) {}

  /**
   * Once this returns no launch succeeds. If one has just done so, it leaves no block: a daemon
   * that restarts kills a guest whose status it cannot write.
   */
  void raise(Libvirt libvirt, Domain domain, long attempt) throws IOException {
    if (!stands(domain, attempt)) {
      write(new Note(domain.name(), domain.uuid(), attempt, false));
      try {
        new LibvirtFiles(libvirt).makeOwnFolder(folder(domain.name()));
      } catch (LibvirtFiles.CannotWrite neverMade) {
        Files.delete(file(domain.name()));
        throw neverMade;
      }
      write(new Note(domain.name(), domain.uuid(), attempt, true));
      if (ShutOffCustody.find(libvirt, places, domain.name()).orElse(null)
              instanceof ShutOffCustody now
          && now.isStarted()) {
        lift(libvirt, domain.name());
      }
    }
  }

  boolean stands(Domain domain, long attempt) throws IOException {
    return read(file(domain.name()))
        .equals(Optional.of(new Note(domain.name(), domain.uuid(), attempt, true)));
  }

  /** The domain that an attempt has blocked under this name, if its owner has renamed it since. */
  Optional<Domain> renamed(Libvirt libvirt, String vm, long attempt) throws IOException {
    return read(file(vm)).orElse(null) instanceof Note note
            && note.attempt == attempt
            && libvirt.find(vm).isEmpty()
        ? libvirt.stored().stream().filter(domain -> domain.uuid().equals(note.uuid)).findFirst()
        : Optional.empty();
  }

  /** It leaves a later attempt's block. */
  void lift(Libvirt libvirt, String vm, long attempt) throws IOException {
    if (read(file(vm)).filter(note -> note.attempt == attempt).isPresent()) {
      lift(libvirt, vm);
    }
  }

  void lift(Libvirt libvirt, String vm) throws IOException {
    if (read(file(vm)).orElse(null) instanceof Note note) {
      write(new Note(vm, note.uuid, note.attempt, false));
      new LibvirtFiles(libvirt).deleteOwnFolder(folder(vm));
      Files.delete(file(vm));
    }
  }

  Set<String> vms() throws IOException {
    Set<String> vms = new TreeSet<>();
    for (Path file : notes.files(kind())) {
      read(file).ifPresent(note -> vms.add(note.vm));
    }
    return vms;
  }

  private static String kind() throws IOException {
    return "block-" + Machine.bootId();
  }

  private Path file(String vm) throws IOException {
    return notes.file(vm, kind());
  }

  private void write(Note note) throws IOException {
    Json.write(file(note.vm), note);
  }

  private static Optional<Note> read(Path file) throws IOException {
    try {
      return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), Note.class));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  private Path folder(String vm) {
    return RealPath.parse(LibvirtFiles.text(places.statuses()) + "/" + vm + ".xml.new");
  }
}
