package waves.released;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;

/** Guards what the data of earlier releases rests on. */
class FrozenTest {
  @Test
  void theReadersOfReleasedFormatsAreNeverEdited() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (Stream<Path> tree = Files.walk(Path.of("src/released"))) {
      for (String file : tree.filter(Files::isRegularFile).map(Path::toString).sorted().toList()) {
        hasher.putString(file, UTF_8).putBytes(Files.readAllBytes(Path.of(file)));
      }
    }
    assertThat(hasher.hash())
        .as(
            "Stored logs rest on src/released. Undo the edit, and change Format5Conversion"
                + " instead.")
        .hasToString("b16cee13bdfab6f590955f242add3fef06e68047b57d975911281c47801038e0");
  }

  /** Today's messages carry old entries and snapshots, and must give back what they were given. */
  @Test
  void noFieldNumberOfAReleaseHasAnotherTypeToday() {
    Set<Descriptor> seen = new HashSet<>();
    assertCarries(Entry.getDescriptor(), waves.released.format5.proto.Entry.getDescriptor(), seen);
    assertCarries(Entry.getDescriptor(), waves.released.format3.proto.Entry.getDescriptor(), seen);
    assertCarries(
        Snapshot.getDescriptor(), waves.released.format5.proto.Snapshot.getDescriptor(), seen);
    assertCarries(
        Snapshot.getDescriptor(), waves.released.format3.proto.Snapshot.getDescriptor(), seen);
  }

  private static void assertCarries(Descriptor today, Descriptor released, Set<Descriptor> seen) {
    for (FieldDescriptor old : released.getFields()) {
      if (today.findFieldByNumber(old.getNumber()) instanceof FieldDescriptor now) {
        assertThat(shape(now))
            .as("%s has the number of %s: give it a new one", now, old)
            .isEqualTo(shape(old));
        if (old.getType() == FieldDescriptor.Type.MESSAGE && seen.add(old.getMessageType())) {
          assertCarries(now.getMessageType(), old.getMessageType(), seen);
        }
      }
    }
  }

  private static List<Object> shape(FieldDescriptor field) {
    return List.of(field.getType(), field.isRepeated(), field.isMapField(), field.hasPresence());
  }
}
