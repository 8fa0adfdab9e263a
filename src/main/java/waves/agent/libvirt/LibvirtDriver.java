package waves.agent.libvirt;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.HostUri;
import waves.agent.qemu.UndrivenGuests;
import waves.agent.storage.Volumes;

/**
 * Reaches one host's libvirt daemon, as {@code libvirt:SOCKET?folder=FOLDER} and the options of a
 * {@link HostUri}.
 */
public final class LibvirtDriver implements HypervisorDriver {
  private static final HostUri.Form FORM =
      new HostUri.Form("libvirt", "SOCKET", "folder", "FOLDER");

  private final EmulatedGuests emulated;

  public LibvirtDriver() {
    this(EmulatedGuests.fromEnvironment());
  }

  public LibvirtDriver(EmulatedGuests emulated) {
    this.emulated = emulated;
  }

  /** For one of several hosts on a machine. */
  public static URI uri(Path socket, Path folder, String only) {
    return FORM.write(new HostUri(socket, folder, only));
  }

  @Override
  public String scheme() {
    return FORM.scheme();
  }

  @Override
  public HypervisorDriver allowingEmulation() {
    return new LibvirtDriver(EmulatedGuests.ALLOWED);
  }

  @Override
  public void check(URI uri) {
    var _ = FORM.read(uri);
  }

  @Override
  public Hypervisor attach(URI uri, String host, Runnable onLost) throws IOException {
    HostUri given = FORM.read(uri);
    if (!Files.isDirectory(given.option())) {
      throw new IOException("there is no folder " + given.option());
    }
    return LibvirtHost.attach(
        new Attachment(
            given.path(),
            given.option(),
            new Volumes(given.same()),
            new Folders(given.diskFolders(), host)
                .withPools(
                    given.pools(), new PoolAccess(given.path()), Attachment.lasting(given.option()))
                .withDevices(given.devices(), Attachment.lasting(given.option())),
            emulated,
            onLost),
        given.waivers(),
        new UndrivenGuests(given.only(), "is not a domain of the libvirt at " + given.path()));
  }
}
