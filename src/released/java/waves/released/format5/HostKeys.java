package waves.released.format5;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import waves.released.format5.proto.HostKey;
import waves.released.format5.proto.Settings;

/** The key of each host that has joined. No token can replace it until that host is revoked. */
public final class HostKeys {
  private static final String AGENT = "agent:";

  final Map<String, ByteString> digests = new TreeMap<>();

  void offered(HostKey key, Settings settings) {
    long revokedMs = settings.getRevokedEpochMsOrDefault(AGENT + key.getHost(), Long.MIN_VALUE);
    if (key.getAdmittedEpochMs() > revokedMs) {
      digests.putIfAbsent(key.getHost(), key.getKeySha256());
    }
  }

  /** The cluster's authority may have given the host another key. */
  void shown(String host, ByteString digest) {
    digests.put(host, digest);
  }

  void revoked(String identity) {
    if (identity.startsWith(AGENT)) {
      digests.remove(identity.substring(AGENT.length()));
    }
  }
}
