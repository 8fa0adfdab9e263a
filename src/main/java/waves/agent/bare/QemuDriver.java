package waves.agent.bare;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.HostUri;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.UndrivenGuests;
import waves.agent.storage.Volumes;
import waves.site.BadInput;

/**
 * Reaches the QEMUs of one host, as {@code qemu:FOLDER?start=PROGRAM} and the options of a {@link
 * HostUri}.
 */
public final class QemuDriver implements HypervisorDriver {
  private static final HostUri.Form FORM = new HostUri.Form("qemu", "FOLDER", "start", "PROGRAM");

  private final EmulatedGuests emulated;

  public QemuDriver() {
    this(EmulatedGuests.fromEnvironment());
  }

  public QemuDriver(EmulatedGuests emulated) {
    this.emulated = emulated;
  }

  /** For one of several hosts on a machine. */
  public static URI uri(Path folder, Path start, String only) {
    return FORM.write(new HostUri(folder, start, only));
  }

  @Override
  public String scheme() {
    return FORM.scheme();
  }

  @Override
  public HypervisorDriver allowingEmulation() {
    return new QemuDriver(EmulatedGuests.ALLOWED);
  }

  @Override
  public void check(URI uri) {
    if (!FORM.read(uri).pools().isEmpty() || !FORM.read(uri).devices().isEmpty()) {
      throw new BadInput(
          "only the libvirt driver moves disks in Ceph pools or on block devices; remove those from"
              + " "
              + uri);
    }
    Path start = FORM.read(uri).option();
    if (!Files.isRegularFile(start) || !Files.isExecutable(start)) {
      throw new BadInput(start + ", which should start a destination's QEMU, cannot be run");
    }
  }

  @Override
  public Hypervisor attach(URI uri, String host, Runnable onLost) throws IOException {
    check(uri);
    HostUri given = FORM.read(uri);
    var folder = new QemuFolder(given.path());
    if (!Files.isDirectory(folder.path())) {
      throw new IOException("there is no folder " + folder.path());
    }
    var undriven =
        new UndrivenGuests(given.only(), "has no monitor for the agent in " + folder.path());
    return QemuHost.attach(
        folder,
        given.option(),
        new Volumes(given.same()),
        new Folders(given.diskFolders(), host),
        given.waivers(),
        undriven,
        emulated,
        onLost);
  }
}
