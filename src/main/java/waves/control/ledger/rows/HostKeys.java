package waves.control.ledger.rows;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.HostKey;
import waves.control.proto.Settings;
import waves.control.proto.TableName;

/** The key of each host that has joined. No token can replace it until that host is revoked. */
public final class HostKeys {
  private static final String AGENT = "agent:";

  private final RowTable<String, ByteString> digests;

  public HostKeys(Tables tables) {
    digests = tables.logged(TableName.HOST_KEYS, new TreeMap<>(), RowCodec.STRING, RowCodec.BYTES);
  }

  /** By host. */
  public Map<String, ByteString> all() {
    return digests.asMap();
  }

  /** Null for a host that is free to join, and empty for one whose key no entry has told. */
  public @Nullable ByteString of(String host) {
    return digests.find(host);
  }

  public void offered(HostKey key, Settings settings) {
    long revokedMs = settings.getRevokedEpochMsOrDefault(AGENT + key.getHost(), Long.MIN_VALUE);
    if (key.getAdmittedEpochMs() > revokedMs && !digests.has(key.getHost())) {
      digests.put(key.getHost(), key.getKeySha256());
    }
  }

  /** The cluster's authority may have given the host another key. */
  public void shown(String host, ByteString digest) {
    digests.put(host, digest);
  }

  public void revoked(String identity) {
    if (identity.startsWith(AGENT)) {
      digests.remove(identity.substring(AGENT.length()));
    }
  }
}
