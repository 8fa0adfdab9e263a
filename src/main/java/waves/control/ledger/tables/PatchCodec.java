package waves.control.ledger.tables;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.RowPatch;

/**
 * Logs only the fields of a row that have changed, and of a list only the stretch that has. It is
 * for rows with long lists: a drain names thousands of hosts, and each move changes its totals.
 *
 * @param empty the row with no field set. It must have no map, since a map's order is not stored
 */
public record PatchCodec<T extends Message>(T empty) implements RowCodec<T> {
  @Override
  public ByteString encode(@Nullable T replaced, T next) {
    T old = requireNonNullElse(replaced, empty);
    RowPatch.Builder patch = RowPatch.newBuilder();
    Message.Builder values = empty.newBuilderForType();
    for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        diff(field, list(old, field), list(next, field), patch, values);
      } else if (old.hasField(field) != next.hasField(field)
          || !old.getField(field).equals(next.getField(field))) {
        patch.addFieldsBuilder().setNumber(field.getNumber());
        if (next.hasField(field)) {
          values.setField(field, next.getField(field));
        }
      }
    }
    return patch.setValues(values.build().toByteString()).build().toByteString();
  }

  private static void diff(
      FieldDescriptor field,
      List<?> old,
      List<?> next,
      RowPatch.Builder patch,
      Message.Builder values) {
    if (old.equals(next)) {
      return;
    }
    int shared = Math.min(old.size(), next.size());
    int first = 0;
    while (first < shared && old.get(first).equals(next.get(first))) {
      first++;
    }
    int last = 0;
    while (first + last < shared
        && old.get(old.size() - 1 - last).equals(next.get(next.size() - 1 - last))) {
      last++;
    }
    patch.addFieldsBuilder().setNumber(field.getNumber()).setKeptFirst(first).setKeptLast(last);
    values.setField(field, next.subList(first, next.size() - last));
  }

  @Override
  @SuppressWarnings("unchecked") // A message's builder builds a message of the same class.
  public T decode(@Nullable T replaced, ByteString logged) throws InvalidProtocolBufferException {
    T old = requireNonNullElse(replaced, empty);
    RowPatch patch = RowPatch.parseFrom(logged);
    Message values = empty.getParserForType().parseFrom(patch.getValues());
    Message.Builder next = old.toBuilder();
    for (RowPatch.Field changed : patch.getFieldsList()) {
      FieldDescriptor field = empty.getDescriptorForType().findFieldByNumber(changed.getNumber());
      if (field == null) {
        throw new InvalidProtocolBufferException("unknown field " + changed.getNumber());
      }
      next.clearField(field);
      if (field.isRepeated()) {
        List<?> items = list(old, field);
        Iterables.concat(
                items.subList(0, changed.getKeptFirst()),
                list(values, field),
                items.subList(items.size() - changed.getKeptLast(), items.size()))
            .forEach(item -> next.addRepeatedField(field, item));
      } else if (values.hasField(field)) {
        next.setField(field, values.getField(field));
      }
    }
    return (T) next.build();
  }

  private static List<?> list(Message row, FieldDescriptor field) {
    return (List<?>) row.getField(field);
  }
}
