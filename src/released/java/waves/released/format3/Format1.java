package waves.released.format3;

import static java.util.Map.entry;

import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import waves.released.format3.proto.Entry;

/**
 * The release that wrote format 1 logged the fields of later clients and agents, and ignored them.
 * So replay must not see them either.
 */
final class Format1 {
  /** That release's last field, in each message that came to it from outside. */
  private static final Map<String, Integer> LAST_FIELDS =
      Map.ofEntries(
          entry("Command", 16),
          entry("Evacuate", 5),
          entry("MoveVms", 3),
          entry("Cancel", 3),
          entry("SetSchedule", 2),
          entry("SetBudget", 2),
          entry("AllowStaging", 2),
          entry("Cordon", 2),
          entry("Exclude", 2),
          entry("SetVmLimits", 4),
          entry("Inventory", 11),
          entry("LinkSpec", 5),
          entry("LimitsSpec", 8),
          entry("HostSpec", 6),
          entry("VmSpec", 11),
          entry("Join", 4),
          entry("Guest", 4));

  private Format1() {}

  static Entry asItsWriterReadIt(Entry entry) {
    return (Entry) stripped(entry);
  }

  private static Object stripped(Object value) {
    if (value instanceof List<?> items) {
      return items.stream().map(Format1::stripped).toList();
    }
    if (!(value instanceof Message message)) {
      return value;
    }
    int last =
        LAST_FIELDS.getOrDefault(message.getDescriptorForType().getName(), Integer.MAX_VALUE);
    Message.Builder known = message.newBuilderForType();
    message
        .getAllFields()
        .forEach((field, part) -> {
          if (field.getNumber() <= last) {
            known.setField(field, stripped(part));
          }
        });
    return known.build();
  }
}
