package waves.control.ledger;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;

/**
 * Logs of one format, with a digest of the ledger after each entry.
 *
 * @param fields those of the snapshot that the digests cover: all that the format had
 */
record Recording(Set<String> fields, List<List<Step>> logs) {
  record Step(Entry entry, int digest) {}

  /** Words for people, which any release may change, and the versions themselves. */
  private static final Set<String> LEFT_OUT =
      Set.of(
          "waves.Snapshot.version",
          "waves.PastEvacuation.ledger",
          "waves.Reply.message",
          "waves.Action.detail",
          "waves.EventRecord.reason",
          "waves.VmState.last_failure");

  static Set<String> presentFields() {
    Set<String> fields = new TreeSet<>();
    collect(Snapshot.getDescriptor(), fields);
    fields.removeAll(LEFT_OUT);
    return fields;
  }

  private static void collect(Descriptor type, Set<String> fields) {
    for (FieldDescriptor field : type.getFields()) {
      if (fields.add(field.getFullName()) && field.getType() == FieldDescriptor.Type.MESSAGE) {
        collect(field.getMessageType(), fields);
      }
    }
  }

  int digest(Ledger ledger) {
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
    feed(Snapshots.take(ledger), hasher);
    return hasher.hash().asInt();
  }

  private void feed(Object value, Hasher hasher) {
    switch (value) {
      case Message message ->
          message
              .getAllFields()
              .forEach((field, part) -> {
                if (fields.contains(field.getFullName())) {
                  feed(part, hasher.putInt(field.getNumber()));
                }
              });
      case List<?> items -> items.forEach(item -> feed(item, hasher));
      default -> hasher.putUnencodedChars(value.toString());
    }
    hasher.putChar(';');
  }

  static Recording read(Path file) throws IOException {
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      var recording = new Recording(Set.of(in.readUTF().split(" ")), new ArrayList<>());
      for (int logs = in.readInt(); logs > 0; logs--) {
        List<Step> log = new ArrayList<>();
        for (int steps = in.readInt(); steps > 0; steps--) {
          log.add(new Step(Entry.parseDelimitedFrom(in), in.readInt()));
        }
        recording.logs.add(log);
      }
      return recording;
    }
  }

  void write(Path file) throws IOException {
    try (var out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
      out.writeUTF(String.join(" ", fields));
      out.writeInt(logs.size());
      for (List<Step> log : logs) {
        out.writeInt(log.size());
        for (Step step : log) {
          step.entry.writeDelimitedTo(out);
          out.writeInt(step.digest);
        }
      }
    }
  }
}
