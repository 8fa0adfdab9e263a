package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.xml.XmlEscapers;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;

/**
 * Writes and deletes files in libvirt's own folders, which the agent may only read. It does what
 * {@code virsh vol-upload} does, in a storage pool that lasts only for the moment.
 */
record LibvirtFiles(Libvirt libvirt) {
  private static final String POOL = "waves-arrival-";
  private static final int MAKE_FOLDER = 1;
  private static final int PIECE_BYTES = 128 << 10;

  /** A long file is synced as it grows, so that the last sync is quick. */
  private static final long SYNC_EVERY_BYTES = 64 << 20;

  /** libvirt allows a folder only one pool, which guests that arrive together would share. */
  private static final Object POOLS = new Object();

  /** libvirt has refused the pool, and so has changed nothing in its folder. */
  static final class CannotWrite extends IOException {
    private static final long serialVersionUID = 1;

    CannotWrite(String folder, Refused cause) {
      super(
          "libvirt cannot write in %s, for which it needs its storage driver: %s"
              .formatted(folder, cause.getMessage()),
          cause);
    }
  }

  private interface InPool<T> {
    T run(byte[] pool) throws IOException;
  }

  /** Replaces a file with so many bytes, and syncs it. Only its folder's owner can read it. */
  void write(Path file, InputStream content, long bytes) throws IOException {
    try (VolumeUpload upload = inPoolOf(file, pool -> open(pool, file, bytes))) {
      for (long at = 0; at < bytes; at += PIECE_BYTES) {
        int length = (int) Math.min(PIECE_BYTES, bytes - at);
        byte[] piece = content.readNBytes(length);
        if (piece.length < length) {
          throw new EOFException("the stream ended within " + file);
        }
        upload.send(piece);
        if ((at + PIECE_BYTES) % SYNC_EVERY_BYTES == 0) {
          BootFiles.syncFile(file);
        }
      }
      upload.finish();
    }
    if (Files.size(file) != bytes) {
      throw new IOException("libvirt has not written all of " + file);
    }
    BootFiles.syncFile(file);
  }

  void makeFolder(Path folder) throws IOException {
    var _ = inPoolOf(folder, pool -> create(pool, folder, "dir"));
  }

  /**
   * Unlike {@link #makeFolder}, it has no pool opened on the folder above. That would open each
   * file there, and so make the daemon drop the lock that it holds on one of them.
   */
  void makeOwnFolder(Path folder) throws IOException {
    callOnPoolAt(folder, Procedure.POOL_BUILD);
  }

  /** It succeeds if {@link #makeOwnFolder} has not made the folder after all. */
  void deleteOwnFolder(Path folder) throws IOException {
    callOnPoolAt(folder, Procedure.POOL_BUILD, Procedure.POOL_DELETE);
  }

  /**
   * The pool's UUID lets a later call take over one that a crash has left. A daemon that restarts
   * takes such a pool for started, and it must be stopped before anything else is done with it.
   */
  private void callOnPoolAt(Path folder, Procedure... calls) throws IOException {
    String path = text(folder);
    UUID uuid = UUID.nameUUIDFromBytes(path.getBytes(UTF_8));
    String xml =
        "<pool type='dir'><name>waves-%1$s</name><uuid>%1$s</uuid><target><path>%2$s</path></target></pool>"
            .formatted(uuid, escaped(path));
    byte[] pool;
    try {
      pool =
          libvirt.call(Procedure.POOL_DEFINE, new XdrWriter().string(xml).integer(0)).remaining();
    } catch (Refused e) {
      throw new CannotWrite(text(folderOf(folder)), e);
    }
    var _ = libvirt.unless(Refused.OPERATION_INVALID, Procedure.POOL_DESTROY, on(pool));
    try (Closeable _ = () -> libvirt.call(Procedure.POOL_UNDEFINE, on(pool))) {
      for (Procedure call : calls) {
        libvirt.call(call, on(pool).integer(0));
      }
    }
  }

  /** It succeeds if there is no such file, and also removes an empty folder. */
  void delete(Path file) throws IOException {
    if (!Files.notExists(file)) {
      var _ = inPoolOf(file, pool -> remove(pool, file));
      BootFiles.syncFolder(folderOf(file));
    }
  }

  /**
   * An upload does not shorten a file, so a longer one is removed. Any other is written over, since
   * libvirt forgets that a domain is saved if somebody tries to start it while it has no image.
   */
  private VolumeUpload open(byte[] pool, Path file, long bytes) throws IOException {
    if (Files.exists(file) && Files.size(file) > bytes) {
      var _ = remove(pool, file);
    }
    byte[] volume =
        find(pool, file).orElse(null) instanceof byte[] found ? found : create(pool, file, "raw");
    return new VolumeUpload(libvirt.socket, volume, bytes);
  }

  private Optional<byte[]> find(byte[] pool, Path file) throws IOException {
    Optional<XdrReader> volume =
        libvirt.unless(Refused.NO_VOLUME, Procedure.VOLUME_LOOK_UP, on(pool).string(nameOf(file)));
    return volume.isPresent() ? Optional.of(volume.get().remaining()) : Optional.empty();
  }

  private byte[] create(byte[] pool, Path file, String format) throws IOException {
    Element described = Xml.parse(libvirt.call(Procedure.POOL_XML, on(pool).integer(0)).string());
    Element folder = Xml.child(Xml.child(described, "target"), "permissions");
    String xml =
        """
        <volume><name>%s</name><capacity>0</capacity><target><format type='%s'/>
        <permissions><mode>0600</mode><owner>%s</owner><group>%s</group></permissions>
        </target></volume>
        """
            .formatted(
                escaped(nameOf(file)),
                format,
                Xml.text(folder, "owner"),
                Xml.text(folder, "group"));
    return libvirt.call(Procedure.VOLUME_CREATE, on(pool).string(xml).integer(0)).remaining();
  }

  private boolean remove(byte[] pool, Path file) throws IOException {
    Optional<byte[]> volume = find(pool, file);
    if (volume.isPresent()) {
      libvirt.call(Procedure.VOLUME_DELETE, on(volume.get()).integer(0));
    }
    return volume.isPresent();
  }

  /** A pool that the host has for that folder is used, and stays. */
  private <T> T inPoolOf(Path file, InPool<T> step) throws IOException {
    synchronized (POOLS) {
      byte[] pool = openPool(folderOf(file));
      try {
        return step.run(pool);
      } finally {
        if (new XdrReader(pool).string().startsWith(POOL)) {
          libvirt.call(Procedure.POOL_DESTROY, on(pool));
        }
      }
    }
  }

  private byte[] openPool(Path folder) throws IOException {
    String path = text(folder);
    try {
      Optional<XdrReader> found =
          libvirt.unless(Refused.NO_POOL, Procedure.POOL_AT_PATH, new XdrWriter().string(path));
      if (found.isPresent()) {
        byte[] pool = found.get().remaining();
        libvirt.call(Procedure.POOL_REFRESH, on(pool).integer(0));
        return pool;
      }
      String xml =
          "<pool type='dir'><name>%s</name><target><path>%s</path></target></pool>"
              .formatted(POOL + DomainDescription.digest(path).substring(0, 12), escaped(path));
      int flags = Files.exists(folder) ? 0 : MAKE_FOLDER;
      return libvirt
          .call(Procedure.POOL_CREATE, new XdrWriter().string(xml).integer(flags))
          .remaining();
    } catch (Refused e) {
      throw new CannotWrite(path, e);
    }
  }

  /** A call's first argument is a pool or a volume, as a reply has given that. */
  private static XdrWriter on(byte[] subject) {
    return new XdrWriter().encoded(subject);
  }

  private static Path folderOf(Path file) {
    return requireNonNull(file.getParent());
  }

  private static String nameOf(Path file) {
    return text(file).replaceFirst(".*/", "");
  }

  /** Goes by a URI, as {@link waves.agent.storage.RealPath#parse} does. */
  static String text(Path path) {
    return path.toUri().getPath().replaceFirst("(?<=.)/$", "");
  }

  private static String escaped(String text) {
    return XmlEscapers.xmlContentEscaper().escape(text);
  }
}
