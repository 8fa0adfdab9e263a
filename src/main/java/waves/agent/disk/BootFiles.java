package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.Flash;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.RamBlock;
import waves.agent.qemu.TpmStates;
import waves.agent.qemu.Waiver;
import waves.agent.reference.ImageChain.Image;
import waves.agent.reference.QemuPages;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;

/**
 * The files other than disks that a guest's next boot reads: its NVRAM, its TPM's state and its
 * persistent memory. They travel in QEMU's stream, and neither QEMU nor swtpm syncs what arrives.
 */
public final class BootFiles {
  private static final Logger LOG = LoggerFactory.getLogger(BootFiles.class);
  private static final Duration SLOW = Duration.ofMillis(50);
  private static final String PERSISTENT = "nvdimm|virtio-pmem";

  /** A name that is neither a full path nor a URL. */
  private static final String RELATIVE = "[^/:][^:]*";

  private final Map<String, Nvram> nvrams = new HashMap<>();
  private final List<String> others;
  private final QemuPages stream =
      QemuPages.keeping(block ->
          block.matches(BlockGraph.FLASH) && nvrams.get(chip(block)) instanceof Nvram nvram
              ? nvram.arrived
              : null);

  /** By the folder of a TPM's state, its {@link #savedState} before the copy. */
  private final Map<Path, List<Object>> tpms = new HashMap<>();

  /** The files that the agent cannot store, in words. */
  private final List<String> unsynced = new ArrayList<>();

  private final List<QemuProcess> swtpms;
  private boolean memoryEnded;
  private boolean storedEarly;

  /**
   * For a guest whose QEMU has started, and whose copy has yet to begin. It syncs the files with
   * their folders, which spares the pause that.
   *
   * @param flashes by the name of the device
   * @param others files, and folders of files
   */
  public BootFiles(Map<String, Image> flashes, List<String> others) throws IOException {
    this.others = others;
    swtpms = others.isEmpty() ? List.of() : QemuProcess.swtpmsOf(others);
    for (Map.Entry<String, Image> flash : flashes.entrySet()) {
      String name = flash.getValue().name();
      try {
        if (Mounts.OWN.isLocal(name)) {
          nvrams.put(chip(flash.getKey()), Nvram.of(flash.getValue()));
        } else if (name.matches(RELATIVE)) {
          unsynced.add("the NVRAM %s, whose path is relative".formatted(name));
        }
      } catch (IOException | InvalidPathException e) {
        unsynced.add("the NVRAM %s (%s)".formatted(name, e));
      }
      sync(name);
    }
    for (String name : others) {
      if (name.matches(RELATIVE)) {
        unsynced.add("the state in %s, whose path is relative".formatted(name));
      } else if (name.startsWith("/") && !name.startsWith("/dev/")) {
        watch(RealPath.parse(name));
      }
      sync(name);
    }
  }

  /** Notes a TPM's state or a memory file as it is before the copy. */
  private void watch(Path state) throws IOException {
    try {
      Folders.sync(state);
      if (Files.isDirectory(state)) {
        tpms.put(state, savedState(state));
      }
      for (Path part : partsOf(state.toUri().getPath(), false)) {
        FileChannel.open(part).close();
      }
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      unsynced.add("the state in %s, which it cannot read".formatted(state));
    }
  }

  /**
   * Refuses a guest whose boot files the agent cannot store before it confirms the copy. A power
   * cut after the commit would leave that guest with a template's variables, or with no TPM state.
   */
  public void requireStorable(String vm, Set<Waiver> waivers) throws GuestRefusedException {
    if (!unsynced.isEmpty() && !waivers.contains(Waiver.UNSYNCED_BOOT_FILES)) {
      throw GuestRefusedException.because(
          vm,
          ("its agent cannot store %s, so a power cut just after the move could lose that. Give the"
                  + " agent access to it, or accept that risk with \"%s\" in its --hypervisor")
              .formatted(unsynced.getFirst(), Waiver.UNSYNCED_BOOT_FILES.option()));
    }
  }

  /** As the constructor, for a QEMU that can be asked, and whose NVRAM the agent writes itself. */
  public static BootFiles of(QemuCommands qmp) throws IOException {
    Map<String, Image> flashes = new HashMap<>();
    for (Flash flash : Flash.all(qmp)) {
      flashes.put(flash.device(), new Image(flash.file(), flash.format().replace("file", "raw")));
    }
    var files = new BootFiles(flashes, otherFiles(qmp));
    flashes.forEach((device, image) -> {
      if (files.nvrams.get(chip(device)) instanceof Nvram nvram && !nvram.isWritable()) {
        files.unsynced.add("the NVRAM %s, which it may not write".formatted(image.name()));
      }
    });
    return files;
  }

  /** It touches no storage. */
  public static boolean mayHaveAny(QemuCommands qmp) throws IOException {
    return RamBlock.all(qmp).stream().anyMatch(RamBlock::isFlash)
        || !qmp.call("query-tpm").isEmpty()
        || qmp.call("query-memory-devices").findValuesAsText("type").stream()
            .anyMatch(type -> type.matches(PERSISTENT));
  }

  /** swtpm replaces this file as it takes a state over, and tells nobody if that fails. */
  private static List<Object> savedState(Path folder) throws IOException {
    List<Object> versions = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "tpm*.permall")) {
      for (Path file : files) {
        versions.add(Files.readAttributes(file, "fileKey,lastModifiedTime"));
      }
    }
    return versions;
  }

  /** What a flash's device and its block of memory have in common, such as {@code flash1}. */
  private static String chip(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** Must see all of QEMU's stream before QEMU does. It leaves the buffer as it is. */
  public synchronized void see(ByteBuffer part) {
    if (!nvrams.isEmpty()) {
      stream.scan(part.duplicate(), _ -> memoryEnded = true);
    }
  }

  /** Makes what has arrived of an NVRAM outlast a power cut. */
  public interface Keeper {
    void keep(Nvram nvram) throws IOException;
  }

  /** For a guest whose whole state has arrived, before that is confirmed. */
  public synchronized void store(Keeper keeper) throws IOException {
    for (Map.Entry<Path, List<Object>> tpm : tpms.entrySet()) {
      if (savedState(tpm.getKey()).equals(tpm.getValue())) {
        throw new IOException(
            "swtpm could not store the guest's TPM state in %s, which may be full"
                .formatted(tpm.getKey()));
      }
    }
    Stopwatch taken = Stopwatch.createStarted();
    // Syncs that run side by side share one commit of a file system's journal.
    List<Workers.Task> steps = new ArrayList<>();
    for (Nvram nvram : nvrams.values()) {
      nvram.requireRoom();
      if (memoryEnded) {
        steps.add(() -> nvram.keepWith(keeper));
      }
    }
    for (String name : others) {
      for (Path part : partsOf(name, false)) {
        steps.add(() -> syncIfThere(part));
      }
    }
    for (var step :
        steps.stream()
            .map(step ->
                Workers.begin(() -> {
                  step.run();
                  return true;
                }))
            .toList()) {
      var _ = Workers.await(step);
    }
    if (taken.elapsed().compareTo(SLOW) > 0) {
      LOG.warn(
          "a slow disk lengthened a pause, to store an NVRAM or a TPM ms={} files={}",
          taken.elapsed().toMillis(),
          others);
    }
  }

  /**
   * Follows {@link #see}. It keeps a flash as its first pass brings it, which spares most pauses
   * that.
   */
  public synchronized void storeEarly(Keeper keeper) throws IOException {
    if (stream.hasKeptLastPage() && !storedEarly) {
      storedEarly = true;
      for (Nvram nvram : nvrams.values()) {
        nvram.keepWith(keeper);
      }
    }
  }

  /** QEMU would run the guest though its swtpm has died since it took the state. */
  public void requireTpms() throws ResumeRefusedException {
    if (!swtpms.isEmpty() && swtpms.stream().noneMatch(QemuProcess::isAlive)) {
      throw new ResumeRefusedException("the swtpm of its TPM has ended");
    }
  }

  /** For a guest that has arrived and been resumed, when QEMU writes its NVRAM itself. */
  public static void sync(QemuCommands qmp) throws IOException {
    for (Flash flash : Flash.all(qmp)) {
      sync(flash.file());
      // QEMU's own flush, which an image's tables need, would hide an error.
      var _ = qmp.human("qemu-io %s flush".formatted(flash.node()));
    }
    for (String name : otherFiles(qmp)) {
      sync(name);
    }
  }

  private static List<String> otherFiles(QemuCommands qmp) throws IOException {
    List<String> files = new ArrayList<>(TpmStates.of(qmp));
    for (JsonNode device : qmp.call("query-memory-devices")) {
      if (device.path("type").asText().matches(PERSISTENT)) {
        for (MemoryBackend backend : MemoryBackend.withFiles(qmp)) {
          if (backend.object().equals(device.at("/data/memdev").asText())) {
            files.add(backend.file());
          }
        }
      }
    }
    return files;
  }

  /** Syncs a file and its name, if the agent can see it. */
  public static void syncFile(Path file) throws IOException {
    sync(file.toUri().getPath());
  }

  /** Syncs the names in a folder, if the agent can see it. */
  public static void syncFolder(Path folder) throws IOException {
    syncIfThere(folder);
  }

  private static void sync(String name) throws IOException {
    for (Path part : partsOf(name, true)) {
      syncIfThere(part);
    }
  }

  /** A file, or a folder with its files, and perhaps the folders that lead there. */
  private static List<Path> partsOf(String name, boolean withFolders) throws IOException {
    List<Path> parts = new ArrayList<>();
    if (!name.startsWith("/") || name.startsWith("/dev/")) {
      return parts;
    }
    try {
      Path path = RealPath.parse(name).toRealPath();
      if (Files.isDirectory(path)) {
        MoreFiles.listFiles(path).stream().filter(Files::isRegularFile).forEach(parts::add);
      }
      Object device = Files.getAttribute(path, "unix:dev");
      for (Path part = path;
          part != null && Files.getAttribute(part, "unix:dev").equals(device);
          part = withFolders ? part.getParent() : null) {
        parts.add(part);
      }
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      warn(hidden);
    }
    return parts;
  }

  private static void syncIfThere(Path file) throws IOException {
    try {
      Folders.sync(file);
    } catch (AccessDeniedException hidden) {
      warn(hidden);
    } catch (NoSuchFileException renamed) {
      // swtpm replaces its files through temporary ones.
    }
  }

  private static void warn(IOException hidden) {
    LOG.warn("cannot sync a file that the agent may not read cause=\"{}\"", hidden.toString());
  }
}
