package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import waves.agent.disk.Folders;
import waves.net.Keys;

/**
 * Encrypts the UEFI variables that a landing guest's definition holds, since any of libvirt's
 * read-only clients can read a definition. The key is this host's, and outlasts a reboot.
 */
final class FlashKey {
  private static final String FILE = "uefi-variables.key";
  private static final String ENCRYPTED = "aes-gcm:";
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec key;

  private FlashKey(Path folder) throws IOException {
    key =
        new SecretKeySpec(
            Base64.getDecoder().decode(Files.readString(folder.resolve(FILE))), "AES");
  }

  /** Reads the folder's key, after making and syncing it if there is none. */
  static synchronized FlashKey in(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(FILE))) {
      Keys.writeSecret(folder.resolve(FILE), Base64.getEncoder().encodeToString(random(KEY_BYTES)));
      Folders.sync(folder);
      Folders.sync(folder.resolve(".."));
    }
    var key = new FlashKey(folder);
    var _ = key.encrypt(""); // Loads the cipher now, and not while a guest is stopped.
    return key;
  }

  String encrypt(String text) throws IOException {
    byte[] nonce = random(NONCE_BYTES);
    byte[] secret = apply(Cipher.ENCRYPT_MODE, nonce, text.getBytes(US_ASCII));
    return ENCRYPTED + Base64.getEncoder().encodeToString(Bytes.concat(nonce, secret));
  }

  /** Text that was stored with no key, as by an earlier release, is returned as it is. */
  static String decrypt(String stored, Path folder) throws IOException {
    if (!stored.startsWith(ENCRYPTED)) {
      return stored;
    }
    byte[] all = Base64.getDecoder().decode(stored.substring(ENCRYPTED.length()));
    byte[] secret = Arrays.copyOfRange(all, NONCE_BYTES, all.length);
    return new String(
        new FlashKey(folder).apply(Cipher.DECRYPT_MODE, Arrays.copyOf(all, NONCE_BYTES), secret),
        US_ASCII);
  }

  private byte[] apply(int mode, byte[] nonce, byte[] input) throws IOException {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IOException("this host's " + FILE + " does not fit the stored UEFI variables", e);
    }
  }

  private static byte[] random(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
