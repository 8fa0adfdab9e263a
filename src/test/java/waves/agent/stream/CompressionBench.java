package waves.agent.stream;

import static waves.agent.stream.BenchStream.summary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.Effort;
import waves.agent.compression.ZstdCodec;
import waves.net.Credentials;
import waves.net.ProcessClock;

/** Times the compression stage on a saved migration stream. Run bench/compressor STREAM. */
public final class CompressionBench {
  private static final int ROUNDS = 5;
  private static final int SETTLE_MS = 500;
  private static final int MEASURE_MS = 2_000;
  private static final double MB = 1e6;
  private static final int PIECES = 16;
  private static final int PIECE_BYTES = 4 << 20;
  private static final long FINAL_BYTES = 20_000_000;

  private final ProcessClock clock = ProcessClock.machine();
  private final Credentials credentials;
  private final ByteBuffer pages;
  private final int cores;

  /** Bytes so far, or bytes a second. */
  private record Figures(double memory, double compressed, double wire) {}

  /** Some streams of one host, beside the library alone just before. */
  private record Run(Figures library, double leaseBytesPerS, Figures stage, double finalCopyS) {}

  private CompressionBench(Credentials credentials, ByteBuffer pages, int cores) {
    this.credentials = credentials;
    this.pages = pages;
    this.cores = cores;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    try (FileChannel file = FileChannel.open(Path.of(args[1]))) {
      int cores = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
      var bench = new CompressionBench(BenchStream.credentials(Path.of(args[0])), mix(file), cores);
      List<String> cases = List.of(args).subList(2, args.length);
      if (cases.size() == 2 && cases.getFirst().equals("whole")) {
        bench.whole(file, Double.parseDouble(cases.getLast()) * MB);
      } else {
        bench.run(cases);
      }
    }
  }

  /** A case is so many streams, whose leases are so many times what the cores can fill. */
  private void run(List<String> cases) throws IOException, InterruptedException {
    measure(1, 2);
    System.out.printf(
        """
        %d cores at each end; median (least to most) of %d runs
        | case | library, MB/s | compressed, %% of that | memory, %% of that | wire, %% of lease \
        | wire, %% of memory | final copy of 20 MB, ms |
        """,
        cores, ROUNDS);
    for (String name :
        cases.isEmpty() ? List.of("1x0.25", "1x0.8", "1x1.2", "4x1.2", "1x2") : cases) {
      List<Run> runs = new ArrayList<>();
      String[] parts = name.split("x", 2);
      for (int round = 0; round < ROUNDS; round++) {
        runs.add(measure(Integer.parseInt(parts[0]), Double.parseDouble(parts[1])));
      }
      List<ToDoubleFunction<Run>> columns =
          List.of(
              run -> run.library.memory / MB,
              run -> 100 * run.stage.compressed / run.library.memory,
              run -> 100 * run.stage.memory / run.library.memory,
              run -> 100 * run.stage.wire / run.leaseBytesPerS,
              run -> 100 * run.stage.wire / run.stage.memory,
              run -> 1e3 * run.finalCopyS);
      System.out.print("| " + name);
      for (ToDoubleFunction<Run> column : columns) {
        System.out.print(" | " + summary(runs.stream().map(column::applyAsDouble).toList()));
      }
      System.out.println(" |");
    }
  }

  /** Sends all of the file once. */
  private void whole(FileChannel file, double leaseBytesPerS) throws IOException {
    long bytes = file.size();
    try (var stream = new BenchStream(settings(), settings(), leaseBytesPerS)) {
      double startS = clock.nowS();
      stream.outgoing.expect(bytes);
      stream.outgoing.compress(true);
      stream.outgoing.start(file.position(0), ZstdCodec::new);
      awaitWritten(stream, bytes);
      StreamStatus status = stream.outgoing.status();
      System.out.printf(
          "%.2f s; the wire carried %.2f%%; %.0f%% went through zstd, which left %.2f%%%n",
          clock.nowS() - startS,
          100 * status.carriedBytes() / bytes,
          100 * status.compressed().inBytes() / bytes,
          100 * status.compressed().outBytes() / status.compressed().inBytes());
    }
  }

  private Run measure(int streamCount, double leaseShare) throws IOException, InterruptedException {
    StreamSettings from = settings();
    StreamSettings to = settings();
    Figures library = library(from.compression());
    double leaseBytesPerS = leaseShare * library.wire;
    List<BenchStream> streams = new ArrayList<>();
    List<BenchMemory> sources = new ArrayList<>();
    for (int i = 0; i < streamCount; i++) {
      streams.add(new BenchStream(from, to, leaseBytesPerS / streamCount));
      sources.add(new BenchMemory(pages));
      streams.getLast().outgoing.compress(true);
      streams.getLast().outgoing.start(sources.getLast(), ZstdCodec::new);
    }
    Thread.sleep(SETTLE_MS);
    Figures before = totals(streams);
    double startS = clock.nowS();
    Thread.sleep(MEASURE_MS);
    Figures after = totals(streams);
    double seconds = clock.nowS() - startS;
    double finalCopyS = finish(streams.getFirst(), sources.getFirst());
    streams.forEach(BenchStream::close);
    return new Run(
        library,
        leaseBytesPerS,
        new Figures(
            (after.memory - before.memory) / seconds,
            (after.compressed - before.compressed) / seconds,
            (after.wire - before.wire) / seconds),
        finalCopyS);
  }

  /** Brings a stream to its end as an agent does, and times the last of it. */
  private double finish(BenchStream stream, BenchMemory source) {
    long allBytes = source.endAfter(5 * FINAL_BYTES);
    stream.outgoing.expect(5 * FINAL_BYTES);
    awaitWritten(stream, allBytes - FINAL_BYTES);
    double stoppedAtS = clock.nowS();
    stream.outgoing.hurry();
    awaitWritten(stream, allBytes);
    return clock.nowS() - stoppedAtS;
  }

  private static void awaitWritten(BenchStream stream, long bytes) {
    while (stream.destination.bytes() < bytes) {
      LockSupport.parkNanos(200_000);
    }
  }

  private static Figures totals(List<BenchStream> streams) {
    List<StreamStatus> all = streams.stream().map(each -> each.outgoing.status()).toList();
    return new Figures(
        streams.stream().mapToDouble(each -> (double) each.destination.bytes()).sum(),
        all.stream().mapToDouble(status -> status.compressed().inBytes()).sum(),
        all.stream().mapToDouble(StreamStatus::carriedBytes).sum());
  }

  private StreamSettings settings() {
    var settings = new StreamSettings(credentials, null, 1, clock::nowS);
    settings.compression().cores().limit(cores);
    return settings;
  }

  /** The library alone on every core. */
  private Figures library(CompressionStage stage) throws InterruptedException {
    var in = new AtomicLong();
    var out = new AtomicLong();
    double startS = clock.nowS();
    Runnable work =
        () -> {
          ByteBuffer to = stage.buffers().take(stage.mostBatchBytes());
          try (var codec = new ZstdCodec()) {
            while (clock.nowS() < startS + MEASURE_MS / 2e3) {
              int bytes = stage.mostBatchBytes();
              codec.compress(batchAt(in.getAndAdd(bytes), bytes), to.clear(), Effort.USUAL);
              out.addAndGet(to.position());
            }
          }
        };
    List<Thread> threads = new ArrayList<>();
    for (int core = 0; core < cores; core++) {
      threads.add(Thread.ofPlatform().start(work));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    double seconds = clock.nowS() - startS;
    return new Figures(in.get() / seconds, in.get() / seconds, out.get() / seconds);
  }

  private ByteBuffer batchAt(long offset, int bytes) {
    return pages.slice((int) (offset % pages.limit()), bytes);
  }

  /** Pieces from all over a stream, so that every second of a run meets the same mix. */
  private static ByteBuffer mix(FileChannel file) throws IOException {
    var pages = ByteBuffer.allocateDirect(PIECES * PIECE_BYTES);
    for (int i = 0; i < PIECES; i++) {
      file.read(pages.limit((i + 1) * PIECE_BYTES), i * (file.size() - PIECE_BYTES) / PIECES);
    }
    return pages.flip();
  }
}
