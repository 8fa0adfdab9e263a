package waves.lab.hypervisor;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.ResumeRefusedException;

/**
 * The answer to a {@link Request}.
 *
 * @param refusal empty if it was carried out
 * @param numbers as many as the request calls for; with a refusal, its kind
 */
record Reply(long id, String refusal, List<Double> numbers, List<Guest> guests, ByteString body) {
  private static final List<Double> FOREIGN = List.of(1.0);
  private static final List<Double> NOT_RESUMED = List.of(2.0);
  private static final List<Double> OWNER_ACTED = List.of(3.0);

  Reply(long id, String refusal, List<Double> numbers, List<Guest> guests) {
    this(id, refusal, numbers, guests, ByteString.EMPTY);
  }

  static Reply holding(long id, Message message) {
    return new Reply(id, "", List.of(), List.of(), message.toByteString());
  }

  static Reply done(long id, double... numbers) {
    return new Reply(id, "", Arrays.stream(numbers).boxed().toList(), List.of());
  }

  static Reply refused(long id, Exception why) {
    List<Double> kind =
        switch (why) {
          case ForeignCopyException _ -> FOREIGN;
          case ResumeRefusedException _ -> NOT_RESUMED;
          case OwnerActedException _ -> OWNER_ACTED;
          default -> List.of();
        };
    return new Reply(
        id, Objects.requireNonNullElse(why.getMessage(), why.toString()), kind, List.of());
  }

  static Reply of(long id, PreCopyProgress progress) {
    return done(
        id,
        progress.sentBytes(),
        progress.remainingBytes(),
        progress.round(),
        progress.dirtyBytesPerS(),
        progress.idle() ? 1 : 0);
  }

  PreCopyProgress progress() {
    return new PreCopyProgress(whole(0), whole(1), (int) whole(2), numbers.get(3))
        .withIdle(whole(4) == 1);
  }

  long whole(int index) {
    return numbers.get(index).longValue();
  }

  Reply orThrow() throws IOException {
    if (refusal.isEmpty()) {
      return this;
    } else if (numbers.equals(FOREIGN)) {
      throw new ForeignCopyException(refusal);
    } else if (numbers.equals(OWNER_ACTED)) {
      throw new OwnerActedException(refusal);
    }
    throw numbers.equals(NOT_RESUMED)
        ? new ResumeRefusedException(refusal)
        : new IOException(refusal);
  }

  static Reply read(DataInput in) throws IOException {
    long id = in.readLong();
    String refusal = in.readUTF();
    List<Double> numbers = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      numbers.add(in.readDouble());
    }
    List<Guest> guests = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      guests.add(
          new Guest(
              in.readUTF(),
              Guest.State.valueOf(in.readUTF()),
              in.readLong(),
              0,
              in.readDouble(),
              in.readUTF()));
    }
    return new Reply(id, refusal, numbers, guests, DriverConnection.readBytes(in));
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(id);
    out.writeUTF(refusal);
    out.writeInt(numbers.size());
    for (double number : numbers) {
      out.writeDouble(number);
    }
    out.writeInt(guests.size());
    for (Guest guest : guests) {
      out.writeUTF(guest.vm());
      out.writeUTF(guest.state().name());
      out.writeLong(guest.memoryBytes());
      out.writeDouble(guest.vcpus());
      out.writeUTF(guest.obstacle());
    }
    DriverConnection.writeBytes(body, out);
  }
}
