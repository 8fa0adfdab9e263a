package waves.agent.qemu;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.agent.ceph.PoolSettings;
import waves.agent.storage.DeviceSettings;
import waves.site.BadInput;

/**
 * The parts of {@code
 * SCHEME:PATH?NAME=OPTION[&same=NAME]...[&disks=FOLDER][&store=NAME:FOLDER]...[&allow=NAME]...[&only=TEXT]}.
 *
 * @param same the beginnings of disks' names that the operator says lead to the same volumes here
 *     as on other hosts
 * @param diskFolders by store, with the empty name for the local disks
 * @param pools the stores that are RBD pools, which have {@link PoolSettings#FORM} for a folder
 * @param devices by store, as {@code &devices=[NAME:]PREFIX[,program=PROGRAM]} gives them
 * @param only see {@link UndrivenGuests}
 */
public record HostUri(
    Path path,
    Path option,
    List<String> same,
    Map<String, Path> diskFolders,
    Map<String, PoolSettings> pools,
    Map<String, DeviceSettings> devices,
    Set<Waiver> waivers,
    String only) {
  private static final String SAME = "&same=";
  private static final String ONLY = "&only=";

  private static final Pattern BETWEEN_OPTIONS =
      Pattern.compile("(?=&(same|disks|store|devices|allow)=)");
  private static final Pattern FOLDER = Pattern.compile("&(?:disks=|store=([^:]+):)(/.*)");

  private static final Pattern DEVICES =
      Pattern.compile(
          "&devices=(?:([^:/]+):)?(/[^,]+|(?<=:)iscsi:[^,/]+:\\d+/[^,]*)(?:,program=(/.+))?");
  private static final Pattern POOL = Pattern.compile("&store=([^:/]+):(rbd:.*)");

  public HostUri(Path path, Path option, String only) {
    this(path, option, List.of(), Map.of(), Map.of(), Map.of(), Set.of(), only);
  }

  /**
   * Gives a host's URI a place for the disks of one store, instead of any that it had.
   *
   * @param store empty for the local disks
   */
  public static URI withDisks(URI uri, String store, String place) {
    if (uri.isOpaque() || uri.getQuery() == null) {
      throw new BadInput("The hypervisor %s takes no disk folders.".formatted(uri));
    }
    String option = store.isEmpty() ? "&disks=" : "&store=" + store + ":";
    String[] values = uri.getQuery().split("(?=" + ONLY + ")", 2);
    String query =
        Splitter.on(BETWEEN_OPTIONS)
            .splitToStream(values[0])
            .filter(given -> !given.startsWith(option))
            .collect(
                Collectors.joining("", "", option + place + (values.length > 1 ? values[1] : "")));
    return uriOf(uri.getScheme(), uri.getPath(), query);
  }

  /** By store, the folders and pools that a host's URI names, as {@link #withDisks} takes them. */
  public static Map<String, String> disksOf(URI uri) {
    Map<String, String> places = new LinkedHashMap<>();
    String options = Strings.nullToEmpty(uri.getQuery()).split(ONLY, 2)[0];
    for (String given : Splitter.on(BETWEEN_OPTIONS).split(options)) {
      Stream.of(FOLDER.matcher(given), POOL.matcher(given))
          .filter(Matcher::matches)
          .forEach(place -> places.put(Strings.nullToEmpty(place.group(1)), place.group(2)));
    }
    return places;
  }

  private static URI uriOf(String scheme, String path, String query) {
    try {
      return new URI(scheme, null, path, query, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(e);
    }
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
      return uriOf(scheme, parts.path.toString(), query);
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
      List<String> options = Splitter.on(BETWEEN_OPTIONS).splitToList(values[0]);
      List<String> same = new ArrayList<>();
      Map<String, Path> folders = new TreeMap<>();
      Map<String, PoolSettings> pools = new TreeMap<>();
      Map<String, DeviceSettings> devices = new TreeMap<>();
      Set<Waiver> waivers = EnumSet.noneOf(Waiver.class);
      for (String given : options.subList(1, options.size())) {
        Matcher folder = FOLDER.matcher(given);
        Matcher pool = POOL.matcher(given);
        if (given.equals(SAME)) {
          throw new BadInput(uri + " should have the beginning of a disk's name after " + SAME);
        } else if (given.startsWith(SAME)) {
          same.add(given.substring(SAME.length()));
        } else if (given.startsWith(Waiver.OPTION)) {
          waivers.add(Waiver.parse(given));
        } else if (given.startsWith("&devices=")) {
          addDevices(given, devices);
        } else if (pool.matches()) {
          PoolSettings settings = PoolSettings.parse(pool.group(2));
          if (pools.values().stream().anyMatch(settings::isSameAs)
              || folders.containsKey(pool.group(1))
              || pools.put(pool.group(1), settings) != null) {
            throw new BadInput(given + " repeats a pool or a store");
          }
        } else if (!folder.matches()) {
          throw new BadInput(
              given
                  + " should be &disks=FOLDER or &store=NAME:FOLDER, with an absolute path, or"
                  + " &store=NAME:"
                  + PoolSettings.FORM);
        } else if (pools.containsKey(Strings.nullToEmpty(folder.group(1)))
            || folders.containsValue(Path.of(folder.group(2)).normalize())
            || folders.put(
                    Strings.nullToEmpty(folder.group(1)), Path.of(folder.group(2)).normalize())
                != null) {
          throw new BadInput(given + " repeats a folder, or gives the same disks a second one");
        }
      }
      if (!Collections.disjoint(pools.keySet(), devices.keySet())) {
        throw new BadInput(uri + " gives one store both a Ceph pool and block devices");
      }
      return new HostUri(
          Path.of(uri.getPath()),
          Path.of(options.getFirst()),
          same,
          folders,
          pools,
          devices,
          waivers,
          values.length > 1 ? values[1] : "");
    }
  }

  private static void addDevices(String given, Map<String, DeviceSettings> devices) {
    Matcher parts = DEVICES.matcher(given);
    if (!parts.matches()) {
      throw new BadInput(
          given
              + " should be &devices=[STORE:]PREFIX[,program=PROGRAM], with absolute paths. The"
              + " prefix of LUNs that QEMU opens itself is iscsi:HOST:PORT/, and needs a store");
    }
    String prefix = parts.group(2);
    Path program = parts.group(3) == null ? null : Path.of(parts.group(3));
    if (program != null && !(Files.isRegularFile(program) && Files.isExecutable(program))) {
      throw new BadInput(program + ", which should create and release volumes, cannot be run");
    } else if (devices.values().stream()
            .anyMatch(
                other -> prefix.startsWith(other.prefix()) || other.prefix().startsWith(prefix))
        || devices.put(Strings.nullToEmpty(parts.group(1)), new DeviceSettings(prefix, program))
            != null) {
      throw new BadInput(given + " repeats some devices, or gives the same store a second prefix");
    }
  }
}
