package waves.agent;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A host's ARP table, from which it can learn the addresses of its guests. */
record Neighbours(Path table) {
  static final Neighbours OWN = new Neighbours(Path.of("/proc/net/arp"));

  /** It leaves out link-local addresses and libvirt's own bridges, which end at this host. */
  List<String> addressesOf(List<String> macs) throws IOException {
    return Files.readAllLines(table).stream()
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .filter(row ->
            row.size() == 6 && macs.contains(row.get(3)) && !row.getLast().startsWith("virbr"))
        .map(List::getFirst)
        .filter(address -> !address.startsWith("169.254."))
        .toList();
  }
}
