package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A QEMU as the process table shows it, whoever started it. */
public record QemuProcess(long pid, List<String> words) {
  private static final Path PROC = Path.of("/proc");
  private static final Pattern PROGRAM = Pattern.compile("(.*/)?(qemu-system-[^/]+|qemu-kvm|kvm)");
  private static final Pattern SWTPM = Pattern.compile("(.*/)?swtpm");
  private static final String TPM_STATE = "(dir=|backend-uri=\\w+://)";

  /** A comma that is not doubled ends a part of an option. */
  private static final Pattern PART = Pattern.compile("(?:[^,]|,,)++");

  /** Every QEMU that has this text in its command line. */
  public static List<QemuProcess> all(String text) throws IOException {
    return all(PROGRAM.asMatchPredicate().or(QemuProcess::isSystemQemu), text);
  }

  /** Whether a path is the system's QEMU, or a link to it among the system's programs. */
  public static boolean isSystemQemu(String path) {
    return isSystemQemu(path, "");
  }

  static boolean isSystemQemu(String path, String root) {
    String folder = Pattern.quote(root) + "/usr/(local/)?(bin|libexec)/";
    String qemu = folder + "(qemu-system-\\w+|qemu-kvm|kvm)";
    try {
      return path.matches(qemu)
          || (path.matches(folder + "[\\w.-]+")
              && Path.of(path).toRealPath().toString().matches(qemu));
    } catch (IOException absent) {
      return false;
    }
  }

  /**
   * Where each swtpm that serves a QEMU at this socket keeps its state. Its options are as QEMU's.
   */
  public static List<String> tpmStates(String socket) throws IOException {
    return tpmStates("", swtpm -> swtpm.parts("ctrl").anyMatch(("path=" + socket)::equals));
  }

  /** The same for a domain whose definition leaves that place to libvirt. */
  public static List<String> tpmStates(UUID domain) throws IOException {
    return tpmStates("/" + domain + "/", _ -> true);
  }

  private static List<String> tpmStates(String text, Predicate<QemuProcess> wanted)
      throws IOException {
    return all(SWTPM.asMatchPredicate(), text).stream()
        .filter(wanted)
        .flatMap(QemuProcess::ownTpmStates)
        .toList();
  }

  /** The swtpm processes that keep their state at one of these places. */
  public static List<QemuProcess> swtpmsOf(List<String> states) throws IOException {
    return all(SWTPM.asMatchPredicate(), "").stream()
        .filter(swtpm -> swtpm.ownTpmStates().anyMatch(states::contains))
        .toList();
  }

  private Stream<String> ownTpmStates() {
    return parts("tpmstate")
        .filter(part -> part.matches(TPM_STATE + ".+"))
        .map(part -> part.replaceFirst(TPM_STATE, ""));
  }

  private static List<QemuProcess> all(Predicate<String> program, String text) throws IOException {
    List<QemuProcess> found = new ArrayList<>();
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(PROC, "[0-9]*")) {
      for (Path folder : folders) {
        String line = commandLine(folder);
        List<String> words = List.of(line.split("\0", -1));
        if (line.contains(text) && program.test(words.getFirst())) {
          found.add(new QemuProcess(Long.parseLong(folder.getFileName().toString()), words));
        }
      }
    }
    return found;
  }

  /** The QEMU to which this thread belongs. */
  public static QemuProcess of(long thread) {
    return new QemuProcess(thread, List.of(commandLine(thread).split("\0", -1)));
  }

  /**
   * The folders that it shares with its guest, and the files of its consoles, its memory and its
   * direct boot.
   */
  public Stream<String> namedFiles() {
    return Stream.of(
            "fsdev", "virtfs", "chardev", "serial", "mem-path", "kernel", "initrd", "shim", "dtb")
        .flatMap(this::parts)
        .map(part -> part.replaceFirst("^(path=|logfile=|file:)", ""))
        .filter(path -> path.startsWith("/"));
  }

  /** Whether its command line has the image with this node's name or file pass discards on. */
  boolean passesDiscards(String node, String file) {
    return words.stream()
        .map(word ->
            PART.matcher(word.replace("\":", "=").replaceAll("[\"{}]", ""))
                .results()
                .map(MatchResult::group)
                .toList())
        .filter(parts -> parts.contains("node-name=" + node) || parts.contains("file=" + file))
        .anyMatch(parts -> parts.contains("discard=unmap") || parts.contains("discard=on"));
  }

  /** The guest's name, by its monitor's socket or else by {@code -name}. */
  public Optional<String> vm() {
    return monitor()
        .map(QemuFolder::vmOf)
        .or(() ->
            parts("name")
                .filter(part -> part.startsWith("guest=") || !part.contains("="))
                .map(part -> part.replaceFirst("^guest=", ""))
                .findFirst());
  }

  /** Where it was told to put the agent's monitor. */
  public Optional<Path> monitor() {
    return parts("chardev")
        .filter(part -> part.matches("path=/" + QemuFolder.ENCODED + "\\." + QemuFolder.MONITOR))
        .filter(_ -> parts("chardev").anyMatch(("id=" + QemuFolder.chardev("qmp"))::equals))
        .map(part -> Path.of(part.substring("path=".length())))
        .findFirst();
  }

  /** libvirt starts one with no machine, to ask what it can do. */
  boolean hasGuest() {
    return parts("machine").noneMatch("none"::equals);
  }

  public boolean hasThread(long thread) {
    return Files.exists(PROC.resolve(pid + "/task/" + thread));
  }

  /**
   * Where the agent finds an open file of this name, whichever mounts the process sees. It throws
   * unless the agent is root or the process's own user.
   */
  public Optional<Path> openFile(String name) throws IOException {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(PROC.resolve(pid + "/fd"))) {
      for (Path descriptor : open) {
        String target = Files.readSymbolicLink(descriptor).toString();
        if (target.endsWith("/" + name)) {
          return Optional.of(Path.of(PROC + "/" + pid + "/root" + target));
        }
      }
    }
    return Optional.empty();
  }

  public boolean isAlive() {
    return !commandLine(PROC.resolve(Long.toString(pid))).isEmpty();
  }

  private Stream<String> parts(String option) {
    return IntStream.range(1, words.size())
        .filter(i -> words.get(i - 1).matches("--?" + option))
        .boxed()
        .flatMap(i -> PART.matcher(words.get(i)).results())
        .map(part -> part.group().replace(",,", ","));
  }

  /** Any process's or thread's words, each ended by a zero. */
  public static String commandLine(long thread) {
    return commandLine(PROC.resolve(Long.toString(thread)));
  }

  /** Empty once the process has ended. The JDK would give only its first 4,096 bytes. */
  private static String commandLine(Path folder) {
    try {
      return new String(Files.readAllBytes(folder.resolve("cmdline")), UTF_8);
    } catch (IOException ended) {
      return "";
    }
  }
}
