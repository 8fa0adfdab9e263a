package waves.net;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;

/** Makes keys, and the files that hold them. */
public final class Keys {
  private Keys() {}

  public static KeyPair generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no P-256", e);
    }
  }

  /** Reads what {@link PublicKey#getEncoded} gives. */
  public static PublicKey decode(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
  }

  /** How the log names a key. */
  public static ByteString digest(PublicKey key) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(key.getEncoded()).asBytes());
  }

  /** The key in this file, which is first made if there is none. */
  public static KeyPair kept(Path file) throws IOException {
    if (!Files.exists(file)) {
      KeyPair made = generate();
      writeSecret(file, Pem.ofPublicKey(made.getPublic()) + Pem.ofKey(made.getPrivate()));
    }
    try {
      String pem = Files.readString(file);
      return new KeyPair(Pem.publicKey(pem), Pem.key(pem));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " cannot be used: " + e.getMessage(), e);
    }
  }

  /** What {@link #write} was given. */
  public record Held(String certificates, PrivateKey key) {}

  /** Reads such a file, even if its certificates have ended. */
  public static Optional<Held> certifiedIn(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      String pem = Files.readString(file, StandardCharsets.ISO_8859_1);
      var certificates = new StringBuilder();
      for (X509Certificate each : Pem.certificates(pem)) {
        certificates.append(Pem.ofCertificate(each.getEncoded()));
      }
      return Optional.of(new Held(certificates.toString(), Pem.key(pem)));
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  /** The key that the first of these certificates is for. */
  public static PublicKey certified(String certificates) throws GeneralSecurityException {
    return Pem.certificate(certificates).getPublicKey();
  }

  /** Writes certificates and their key to one file. */
  public static void write(Path file, String certificates, PrivateKey key) throws IOException {
    writeSecret(file, certificates + Pem.ofKey(key));
  }

  /** Its owner alone can read the file, and a power cut leaves the old content or the new. */
  public static void writeSecret(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path draft = Files.createTempFile(folder, ".", ".tmp");
    try {
      Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
