package waves.released;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import waves.released.format5.proto.Entry;
import waves.released.format5.proto.Inventory;
import waves.released.site.SiteCheck;

/**
 * A log of format 1 may hold a command with millions of names, which no heap can parse. It means
 * the same with each name once, and with only enough of them that one must be unknown.
 */
final class RepeatedNames {
  private record Name(int field, ByteString text) {}

  private RepeatedNames() {}

  static ByteString dropFrom(byte[] entry) throws IOException {
    return dropFrom(UnsafeByteOperations.unsafeWrap(entry), Entry.getDescriptor());
  }

  private static ByteString dropFrom(ByteString message, Descriptor type) throws IOException {
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    ByteString.Output kept = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(kept);
    Set<Name> seen = new HashSet<>();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || WireFormat.getTagWireType(tag) != WIRETYPE_LENGTH_DELIMITED) {
        int from = in.getTotalBytesRead();
        in.skipField(tag);
        if (field != null) {
          out.writeUInt32NoTag(tag);
          out.writeRawBytes(message.substring(from, in.getTotalBytesRead()));
        }
        continue;
      }
      ByteString value = in.readBytes();
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        Descriptor inner = field.getMessageType();
        boolean checked = inner.equals(Inventory.getDescriptor());
        out.writeBytes(field.getNumber(), checked ? value : dropFrom(value, inner));
      } else if (!field.isRepeated()
          || (seen.size() <= SiteCheck.MOST_VMS && seen.add(new Name(field.getNumber(), value)))) {
        out.writeBytes(field.getNumber(), value);
      }
    }
    out.flush();
    return kept.toByteString();
  }
}
