package waves.net;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import waves.control.proto.GuestDefinition;
import waves.control.proto.GuestDefinitionList;
import waves.control.proto.HostDefinitions;

/** Compresses one host's definitions together, since they have most of their text in common. */
public final class PackedDefinitions {
  /** Bounds the memory that one host's report can take of a scheduler. */
  public static final int MOST_UNPACKED_BYTES = 16 << 20;

  private PackedDefinitions() {}

  public static HostDefinitions pack(Collection<GuestDefinition> definitions) throws IOException {
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      GuestDefinitionList.newBuilder().addAllDefinitions(definitions).build().writeTo(out);
    }
    return HostDefinitions.newBuilder()
        .addAllVms(definitions.stream().map(GuestDefinition::getVm).toList())
        .setGzip(packed.toByteString())
        .build();
  }

  public static List<GuestDefinition> unpack(HostDefinitions packed) throws IOException {
    try (InputStream in = new GZIPInputStream(packed.getGzip().newInput())) {
      var list = GuestDefinitionList.parseFrom(ByteStreams.limit(in, MOST_UNPACKED_BYTES));
      if (in.read() >= 0) {
        throw new IOException("the definitions take over " + MOST_UNPACKED_BYTES + " bytes");
      }
      return list.getDefinitionsList();
    }
  }
}
