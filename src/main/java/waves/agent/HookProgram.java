package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.OwnSession;

/** The operator's program for a guest that has moved. Its arguments are the VM and its new host. */
public record HookProgram(Path program, Duration limit) {
  private static final Logger LOG = LoggerFactory.getLogger(HookProgram.class);
  private static final int MOST_BYTES_KEPT = 300;

  /** A child that it has left behind may hold its standard error open for ever. */
  private static final Duration LAST_WORDS_WITHIN = Duration.ofMillis(200);

  /** Refuses what could never run. */
  public HookProgram {
    program = program.toAbsolutePath();
    if (!Files.isRegularFile(program) || !Files.isExecutable(program)) {
      throw new IllegalArgumentException(program + " is not a program that this user can run");
    } else if (!limit.isPositive()) {
      throw new IllegalArgumentException("the time limit of " + program + " must be above 0");
    }
  }

  /** Waits for it, and returns why it failed, or an empty string. */
  String run(String vm, String host) {
    String failure;
    // Unlike a timer here, this limit holds after the agent has died, and for the program's
    // children too.
    List<String> command = new ArrayList<>(OwnSession.PREFIX);
    command.addAll(
        List.of(
            "timeout", "--signal=KILL", Double.toString(limitS()), program.toString(), vm, host));
    long beganNs = System.nanoTime();
    try {
      failure =
          await(
              beganNs,
              new ProcessBuilder(command)
                  .redirectInput(Redirect.DISCARD.file())
                  .redirectOutput(Redirect.DISCARD)
                  .start());
    } catch (IOException | InterruptedException e) {
      failure = "could not be run: " + e.getMessage();
    }
    if (failure.isEmpty()) {
      return "";
    }
    LOG.warn("{} failed vm={} cause=\"{}\"", program, vm, failure);
    return program + " " + failure;
  }

  private double limitS() {
    return limit.toMillis() / 1e3;
  }

  private String await(long beganNs, Process process) throws InterruptedException {
    Queue<Byte> tail = EvictingQueue.create(MOST_BYTES_KEPT);
    Thread reader = Thread.ofPlatform().daemon().start(() -> drain(process.getErrorStream(), tail));
    if (process.waitFor() == 0) {
      return "";
    }
    boolean ended = System.nanoTime() - beganNs < limit.toNanos();
    reader.join(LAST_WORDS_WITHIN);
    String how =
        ended ? "ended with status " + process.exitValue() : "was killed after " + limitS() + " s";
    synchronized (tail) {
      String words =
          new String(Bytes.toArray(tail), UTF_8)
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .collect(Collectors.joining("; "));
      return words.isEmpty() ? how : how + ": " + words;
    }
  }

  private static void drain(InputStream errors, Queue<Byte> tail) {
    byte[] buffer = new byte[8192];
    try (errors) {
      for (int read = errors.read(buffer); read >= 0; read = errors.read(buffer)) {
        synchronized (tail) {
          tail.addAll(Bytes.asList(buffer).subList(Math.max(0, read - MOST_BYTES_KEPT), read));
        }
      }
    } catch (IOException e) {
      LOG.debug("lost the program's output", e);
    }
  }
}
