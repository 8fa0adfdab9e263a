package waves.lab.link;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.lab.relay.Cut;
import waves.net.CertificateAuthority;

/**
 * What a launcher tells a link. It is safe to repeat.
 *
 * @param zeroS when the night started, on the evidence's clock
 * @param hostByVm where hypervisors have begun to run VMs
 * @param cuts all the cuts in force, if they have changed
 */
public record LinkNews(
    @Nullable Double zeroS, Map<String, String> hostByVm, @Nullable List<Cut> cuts) {
  /** Where links take it, which only those who hold the lab's root key can tell. */
  public static String path(Path credentials) throws IOException {
    byte[] key = Files.readAllBytes(credentials.resolve(CertificateAuthority.KEY_FILE));
    return "/news/" + Hashing.hmacSha256(key).hashUnencodedChars("news");
  }
}
