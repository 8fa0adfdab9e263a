package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.site.Dedicated;

/**
 * A host's memory, as its {@code /sys} shows it. A page size of 0 stands for all that is outside
 * huge pages.
 */
public record HostMemory(Path sys) {
  public static final HostMemory OWN = new HostMemory(Path.of("/sys"));

  private static final long USUAL_HUGE_PAGE_KIB = 2048;
  private static final Pattern KERNELS_DEFAULT = Pattern.compile("Hugepagesize: *(\\d+)");
  private static final Pattern MOUNTED = Pattern.compile(" hugetlbfs \\S*pagesize=(\\d+)([KM])");

  private static final String WHOLE = "kernel/mm/";

  /** The name among {@link Dedicated} amounts. */
  public static String key(long pageKib) {
    return pageKib > 0 ? "huge" + pageKib + "k_mib" : Dedicated.ORDINARY_MIB;
  }

  public List<Long> pageSizesKib() {
    String[] huge = sys.resolve(WHOLE + "hugepages").toFile().list();
    return Stream.concat(Stream.of("0"), huge == null ? Stream.empty() : Stream.of(huge))
        .map(size -> Long.valueOf(size.replaceAll("\\D", "")))
        .toList();
  }

  /**
   * The size that libvirt gives huge pages whose size a definition leaves out: the kernel's default
   * if a hugetlbfs of that size is mounted, and otherwise that of the first such mount.
   */
  public long defaultHugePageKib() throws IOException {
    Matcher kernel = KERNELS_DEFAULT.matcher(read("../proc/meminfo"));
    long kernelsKib = kernel.find() ? Long.parseLong(kernel.group(1)) : USUAL_HUGE_PAGE_KIB;
    List<Long> mountedKib =
        MOUNTED
            .matcher(read("../proc/mounts"))
            .results()
            .map(size -> Long.parseLong(size.group(1)) << (size.group(2).equals("M") ? 10 : 0))
            .toList();
    return mountedKib.isEmpty() || mountedKib.contains(kernelsKib)
        ? kernelsKib
        : mountedKib.getFirst();
  }

  public boolean hasHugePages() throws IOException {
    return hugeKib(WHOLE) > 0;
  }

  /** All that it has in such pages, used or not. */
  public long sizeKib(long pageKib) throws IOException {
    return pageKib == 0
        ? count("../proc/meminfo") - hugeKib(WHOLE)
        : pagesKib(WHOLE, pageKib, "nr_hugepages")
            + pagesKib(WHOLE, pageKib, "nr_overcommit_hugepages");
  }

  public long sizeKib(long pageKib, int node) throws IOException {
    String folder = "devices/system/node/node" + node + "/";
    return pageKib == 0
        ? count(folder + "meminfo") - hugeKib(folder)
        : pagesKib(folder, pageKib, "nr_hugepages");
  }

  /** What the host, or a node, has set aside in huge pages of all sizes. */
  private long hugeKib(String folder) throws IOException {
    long kib = 0;
    for (long pageKib : pageSizesKib()) {
      kib += pagesKib(folder, pageKib, "nr_hugepages");
    }
    return kib;
  }

  private long pagesKib(String folder, long pageKib, String file) throws IOException {
    return pageKib * count("%shugepages/hugepages-%dkB/%s".formatted(folder, pageKib, file));
  }

  /** A file's one number, or its {@code MemTotal}. */
  private long count(String name) throws IOException {
    String text = read(name).strip();
    return text.isEmpty()
        ? 0
        : Long.parseLong(text.replaceFirst("(?s).*MemTotal: *(\\d+).*", "$1"));
  }

  /** A file's text, which is empty if there is no such file. */
  private String read(String name) throws IOException {
    Path file = sys.resolve(name);
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }
}
