package waves.agent.qemu;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.site.Limits;

/**
 * Whether one guest is sent on QEMU's multifd channels, and on how many. Its source offers them in
 * the {@link Postscript} of its description, and its destination repeats that in its answer. An
 * agent of an earlier release does neither, so a move from or to one has a single channel.
 *
 * <p>See journal/multifd.md.
 */
public final class Multifd {
  public static final String CAPABILITY = "multifd";
  public static final String PARAMETER = "multifd-channels";

  /** Which of a source's threads look for empty pages. */
  public static final String EMPTY_PAGES = "zero-page-detection";

  private static final String IN_HANDSHAKE = "multifd-channels=";

  /**
   * Machine types before 8.1 synchronise their channels at points that the stream does not mark.
   */
  private static final String UNMARKED_SYNCS = "migration.multifd-flush-after-each-section=on";

  private volatile int offered;
  private volatile int agreed;
  private volatile boolean forgone;

  /**
   * Returns what to add to the guest's description.
   *
   * <p>The agents follow a UEFI guest's flash in the main channel, so that guest has no others. Nor
   * has an {@link Idle} one, which nothing outruns.
   */
  public List<String> offer(QemuCommands qmp, int wanted, @Nullable Idle idle) throws IOException {
    boolean usable =
        wanted > 0
            && idle == null
            && !forgone
            && QemuVersion.of(qmp.call("query-version")).isAtLeast(10)
            && qmp.call("query-target").path("arch").asText().equals("x86_64")
            && RamBlock.all(qmp).stream().noneMatch(RamBlock::isFlash)
            && !QemuFeatures.machineSets(qmp, UNMARKED_SYNCS);
    offered = usable ? Math.min(wanted, Limits.MOST_SIDE_CHANNELS) : 0;
    agreed = 0;
    return inHandshake(offered);
  }

  /** Takes the postscript of the destination's answer. */
  public void accept(List<String> answer) throws IOException {
    int channels = channelsIn(answer);
    if (channels != 0 && channels != offered) {
      throw new ProtocolException(
          "the destination expects %d multifd channels, and %d were offered"
              .formatted(channels, offered));
    }
    agreed = channels;
  }

  /** How many the next sending has. */
  public int channels() {
    return agreed;
  }

  /** The guest cannot move on several channels, so its later attempts are offered none. */
  void forgo() {
    forgone |= agreed > 0;
  }

  /** How many a postscript names. */
  public static int channelsIn(List<String> postscript) throws ProtocolException {
    for (String word : postscript) {
      if (isInHandshake(word)) {
        Integer channels = Ints.tryParse(word.substring(IN_HANDSHAKE.length()));
        if (channels == null || channels < 0 || channels > Limits.MOST_SIDE_CHANNELS) {
          throw new ProtocolException("the other agent asks for " + word);
        }
        return channels;
      }
    }
    return 0;
  }

  public static List<String> inHandshake(int channels) {
    return channels == 0 ? List.of() : List.of(IN_HANDSHAKE + channels);
  }

  public static boolean isInHandshake(String word) {
    return word.startsWith(IN_HANDSHAKE);
  }

  /**
   * Has a QEMU's next migration use so many, in either direction. Its agent does any compressing.
   */
  public static void turnOn(QemuCommands qmp, int channels) throws IOException {
    if (channels > 0) {
      qmp.call(
          "migrate-set-parameters", Map.of(PARAMETER, channels, "multifd-compression", "none"));
      Capabilities.add(qmp, List.of(CAPABILITY));
    }
  }

  /**
   * Has a source send its empty pages on the main channel, where the destination clears each one.
   * Told of one on another channel, it takes its own memory to be empty already. That is untrue of
   * memory that is mapped from a file, and of a ROM.
   */
  public static void clearEmptyPages(QemuCommands qmp, int channels) throws IOException {
    if (channels > 0) {
      qmp.call("migrate-set-parameters", Map.of(EMPTY_PAGES, "legacy"));
    }
  }

  /** While it is on, QEMU takes no snapshot, and cannot migrate to a destination without it. */
  public static void turnOff(QemuCommands qmp) throws IOException {
    List<String> on = new ArrayList<>(Capabilities.on(qmp));
    if (on.remove(CAPABILITY)) {
      Capabilities.only(qmp, on);
    }
  }

  /**
   * Cancels a migration whose agent may be frozen. By itself QEMU would go on waiting to write to
   * its multifd channels.
   */
  public static void cancel(QemuCommands qmp) throws IOException {
    boolean several = Capabilities.isOn(qmp, CAPABILITY);
    qmp.call("migrate_cancel");
    try {
      if (several) {
        qmp.call("yank", Map.of("instances", List.of(Map.of("type", "migration"))));
      }
    } catch (IOException e) {
      if (!RunState.isSettled(qmp)) { // One that has ended meanwhile has nothing to yank.
        throw e;
      }
    }
  }
}
