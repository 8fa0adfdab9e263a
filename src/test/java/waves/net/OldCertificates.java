package waves.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.time.Instant;
import java.util.Set;

/** Certificates as the cluster's authority issued them long ago. */
public final class OldCertificates {
  private OldCertificates() {}

  public static void issue(Path folder, Identity owner, Instant end)
      throws IOException, GeneralSecurityException {
    var root =
        new Signer(
            Pem.certificate(Files.readString(folder.resolve("ca.pem"))),
            Pem.key(Files.readString(folder.resolve("ca.key"))));
    KeyPair pair = Keys.generate();
    Keys.write(
        owner.file(folder),
        root.ofIdentity(owner, Set.of(), pair.getPublic(), Instant.now(), end),
        pair.getPrivate());
  }
}
