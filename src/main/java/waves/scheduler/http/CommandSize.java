package waves.scheduler.http;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.HostSpec;
import waves.control.proto.Inventory;
import waves.control.proto.Rebalance;
import waves.control.proto.VmSpec;
import waves.control.replica.SiteSize;
import waves.site.BadInput;
import waves.site.Json;

/**
 * The memory that a command will take, found without building it. A few bytes on the wire can
 * become a hundred times as many, in the leader and then in every replica at every replay.
 */
final class CommandSize {
  /** VMs, groups, hosts and racks that one command may name. */
  static final int MOST_NAMES = 100_000;

  /** Its bytes are held as a request, an entry, its pieces, and text. */
  private static final int COPIES = 4;

  private static final int BYTES_A_MESSAGE = 1_000;
  private static final int BYTES_A_NAME = 100;
  private static final int BYTES_A_NUMBER = 24;
  private static final int BYTES_A_JSON_TOKEN = 100;

  private static final FieldDescriptor UNCHECKED =
      Evacuate.getDescriptor().findFieldByNumber(Evacuate.ANYWAY_FIELD_NUMBER);

  private long heapBytes;
  private int names;
  private int rows;
  private Footprint work = Footprint.NONE;

  /**
   * @param rows the VMs and hosts of its inventory
   * @param work what the leader does to check or plan the command before it logs it
   */
  record Measured(long heapBytes, int rows, Footprint work) {
    long workBytes(SiteSize site) {
      return work.bytes(Math.max(rows, site.rows()));
    }

    Measured withWork(Footprint other) {
      return new Measured(heapBytes, rows, other);
    }
  }

  private CommandSize() {}

  /** What a body of this length takes, whatever is in it. */
  static long leastOf(int length) {
    return (long) COPIES * length;
  }

  static long ofJson(byte[] body) {
    return ofJson(new ByteArrayInputStream(body), body.length);
  }

  /** For parsing the text, after which the command itself is measured. */
  static long ofJson(InputStream body, int length) {
    long tokens = 0;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      while (parser.nextToken() != null) {
        tokens++;
      }
    } catch (IOException e) {
      throw CommandReader.notACommand(e);
    }
    return leastOf(length) + BYTES_A_JSON_TOKEN * tokens;
  }

  static Measured ofProtobuf(byte[] body) {
    return ofProtobuf(new ByteArrayInputStream(body), body.length);
  }

  /** Also refuses a command with too many names, or with a field that this release would ignore. */
  static Measured ofProtobuf(InputStream body, int length) {
    var size = new CommandSize();
    try {
      size.measure(CodedInputStream.newInstance(body), Command.getDescriptor());
    } catch (IOException e) {
      throw CommandReader.notACommand(e);
    }
    return new Measured(leastOf(length) + size.heapBytes, size.rows, size.work);
  }

  private void measure(CodedInputStream in, Descriptor type) throws IOException {
    heapBytes += BYTES_A_MESSAGE;
    if (type.equals(VmSpec.getDescriptor()) || type.equals(HostSpec.getDescriptor())) {
      rows++;
    } else if (type.equals(Evacuate.getDescriptor())) {
      work = Footprint.LEDGER_AND_PLAN;
    } else if (type.equals(Rebalance.getDescriptor())) {
      work = Footprint.LEDGER_OR_PLAN;
    }
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      boolean packed = field != null && field.isPackable() && wireType == WIRETYPE_LENGTH_DELIMITED;
      if (field == null || (!packed && wireType != field.getLiteType().getWireType())) {
        throw new BadInput(
            "This scheduler does not know field %d of %s, and could not obey it. Upgrade the schedulers."
                .formatted(WireFormat.getTagFieldNumber(tag), type.getName()));
      } else if (packed || field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        if (packed) {
          measurePacked(in, field);
        } else {
          measure(in, field.getMessageType());
        }
        in.popLimit(outer);
      } else if (field.equals(UNCHECKED)) {
        work = in.readBool() ? Footprint.NONE : Footprint.LEDGER_AND_PLAN;
      } else {
        in.skipField(tag);
        if (field.isRepeated()) {
          count(field);
        }
      }
    }
  }

  private void measurePacked(CodedInputStream in, FieldDescriptor field) throws IOException {
    while (in.getBytesUntilLimit() > 0) {
      // A tag ends with its wire type, which is all that skipping needs.
      in.skipField(field.getLiteType().getWireType());
      count(field);
    }
  }

  private void count(FieldDescriptor field) {
    boolean name = field.getType() == FieldDescriptor.Type.STRING;
    heapBytes += name ? BYTES_A_NAME : BYTES_A_NUMBER;
    // An inventory's addresses and labels name nothing, and grow with the hall.
    if (name
        && !field.getFile().equals(Inventory.getDescriptor().getFile())
        && ++names > MOST_NAMES) {
      throw new BadInput("A command may have %,d names. Split it up.".formatted(MOST_NAMES));
    }
  }
}
