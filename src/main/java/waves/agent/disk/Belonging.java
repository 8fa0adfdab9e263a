package waves.agent.disk;

import java.util.List;
import waves.control.proto.OfferedFile;

/**
 * A file that goes with a guest byte for byte. An ordinary disk is not one: its copy holds only
 * what the guest can read, which would drop snapshots and would decrypt.
 *
 * @param store the store whose folder holds it, or empty for a local file, even outside any folder.
 *     A local backing image has the store of its overlay, since it goes only where that goes
 * @param readOnly true for one that other guests may use too, such as an ISO, a kernel or a
 *     template. It stays at the source as well. False for the guest's own, which is set aside
 * @param backing the path of its backing image, or empty
 * @param names every name by which the guest's definitions know it
 * @param obstacle why it cannot be copied, or empty
 * @param onlyInSnapshots no definition but a snapshot's would write it
 */
public record Belonging(
    String path,
    String store,
    String format,
    boolean readOnly,
    String backing,
    List<String> names,
    String obstacle,
    boolean onlyInSnapshots) {
  public Belonging(
      String path,
      String store,
      String format,
      boolean readOnly,
      String backing,
      List<String> names,
      String obstacle) {
    this(path, store, format, readOnly, backing, names, obstacle, false);
  }

  public boolean isNamed(String name) {
    return path.equals(name) || names.contains(name);
  }

  OfferedFile.Builder offer() {
    return OfferedFile.newBuilder()
        .setPath(path)
        .addAllNames(names)
        .setFormat(format)
        .setBacking(backing);
  }
}
