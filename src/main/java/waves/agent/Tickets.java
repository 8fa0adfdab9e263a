package waves.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One file for each guest that an agent has stopped and may still resume by itself. Only one
 * process can delete a file. If that is the agent, the attempt may become {@code READY}. If it is
 * the {@link Rescue}, the attempt never can, so no other host will run the guest.
 */
record Tickets(Path folder) {
  void put(long attempt, String vm) throws IOException {
    Files.writeString(file(attempt), vm);
  }

  /** Returns whether this call is the one that took it. */
  boolean take(long attempt) throws IOException {
    try {
      Files.delete(file(attempt));
      return true;
    } catch (NoSuchFileException takenAlready) {
      return false;
    }
  }

  /** Returns the VMs of those that this call took, by attempt. */
  Map<Long, String> takeAll() throws IOException {
    List<Path> files;
    try (Stream<Path> listed = Files.list(folder)) {
      files = listed.filter(file -> !file.getFileName().toString().startsWith(".")).toList();
    }
    Map<Long, String> taken = new TreeMap<>();
    for (Path file : files) {
      long attempt = Long.parseLong(file.getFileName().toString());
      String vm;
      try {
        vm = Files.readString(file);
      } catch (NoSuchFileException takenAlready) {
        continue;
      }
      if (take(attempt)) {
        taken.put(attempt, vm);
      }
    }
    return taken;
  }

  /** Leaves word for the agent, should it wake, in a hidden file. */
  void noteResume(long attempt, Instant at) throws IOException {
    Files.writeString(note(attempt), at.toString());
  }

  Optional<Instant> resumedAt(long attempt) {
    try {
      return Optional.of(Instant.parse(Files.readString(note(attempt))));
    } catch (IOException | DateTimeParseException none) {
      return Optional.empty();
    }
  }

  private Path note(long attempt) {
    return folder.resolve(".resumed-" + attempt);
  }

  private Path file(long attempt) {
    return folder.resolve(Long.toString(attempt));
  }
}
