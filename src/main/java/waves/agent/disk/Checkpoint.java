package waves.agent.disk;

import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A point from which a transfer can go on. The source has a dirty bitmap of this name on each disk,
 * and the destination keeps the name once it has flushed all that came before. Its copies then lack
 * only what that bitmap records, and the rest of the pass that was under way. Nothing else is
 * stored at the source, so a checkpoint cannot outlive the tracking that it rests on.
 *
 * @param id random, so that no name is ever used twice
 * @param round the bitmap whose blocks the pass sends, or {@link #ALL}
 * @param position how far the pass had come, or {@link #DONE}
 * @param leftBytes about how much of the pass was left
 * @param files the {@linkplain Manifest#fingerprint fingerprint} of the files that are copied byte
 *     for byte. It holds only while that is the same, which is all the tracking of an idle file
 */
record Checkpoint(long transfer, long id, long round, long position, long leftBytes, long files) {
  /** The pass that sends every block. */
  static final long ALL = 0;

  static final long DONE = Long.MAX_VALUE;

  private static final Pattern NAME =
      Pattern.compile("waves-seed-(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\d+)(?:-(\\d+))?");

  static long newId() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }

  static Optional<Checkpoint> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long[] fields =
        IntStream.rangeClosed(1, parts.groupCount())
            .mapToLong(i -> parts.group(i) == null ? 0 : Long.parseLong(parts.group(i)))
            .toArray();
    return Optional.of(
        new Checkpoint(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]));
  }

  String name() {
    return "waves-seed-"
        + transfer
        + "-"
        + id
        + "-"
        + round
        + "-"
        + position
        + "-"
        + leftBytes
        + (files == 0 ? "" : "-" + files);
  }

  /** Whether every block has been sent once. */
  boolean isSeeded() {
    return round != ALL || position == DONE;
  }
}
