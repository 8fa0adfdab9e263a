package waves.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import waves.audit.evidence.EvidenceWriter;
import waves.lab.relay.Cut;
import waves.lab.relay.Relay;
import waves.lab.relay.RelayMeter;
import waves.site.Json;
import waves.site.Link;
import waves.world.World;
import waves.world.WorldReader;

/** The process of one stand-in link. Its arguments are the run's folder and a {@link LinkSetup}. */
public final class LinkProcess implements RelayMeter {
  public static final String COUNTERS_PATH = "/metrics";
  private static final long FOLLOW_MS = 10;
  private static final long RECORD_MS = 200;
  private static final int MOST_NEWS_BYTES = 16 << 20;

  private final long originNanos = System.nanoTime();
  private final double originS = EvidenceWriter.nowS();
  private final EvidenceWriter evidence;
  private final StandInLink link;
  private final Relay relay;
  private volatile List<Cut> cuts = List.of();

  private LinkProcess(Path runDir, LinkSetup setup) throws IOException {
    World world = WorldReader.read(runDir.resolve("site"));
    Link named =
        world.site().links().stream()
            .filter(each -> each.name().equals(setup.link()))
            .findFirst()
            .orElseThrow();
    evidence = new EvidenceWriter(runDir, setup.witness());
    link = new StandInLink(world, named, setup.scale(), nowS());
    relay = new Relay(setup.wiring(), this);
  }

  public static void main(String[] args) throws IOException {
    Locale.setDefault(Locale.ROOT);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    LinkSetup setup = Json.MAPPER.readValue(Path.of(args[1]).toFile(), LinkSetup.class);
    var process = new LinkProcess(Path.of(args[0]), setup);
    HttpServer http = HttpServer.create(setup.http().resolve(), 0);
    http.createContext(COUNTERS_PATH, process::serveCounters);
    http.createContext(LinkNews.path(Path.of(setup.credentials())), process::takeNews);
    http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    Runtime.getRuntime().addShutdownHook(new Thread(process::stop));
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    timer.scheduleWithFixedDelay(process::follow, 0, FOLLOW_MS, MILLISECONDS);
    timer.scheduleWithFixedDelay(process::record, 0, RECORD_MS, MILLISECONDS);
    http.start();
  }

  @Override
  public int pass(boolean back, int bytes, long sinceNanos) {
    return link.pass(back, bytes, secondsAt(sinceNanos), nowS());
  }

  @Override
  public void closed(String caller, String callee, long openedNanos, long bytes) {
    link.closed(caller, callee, bytes, secondsAt(openedNanos), nowS());
  }

  private void follow() {
    link.advance(nowS());
    relay.cut(link.down() ? List.of(Cut.EVERYTHING) : cuts);
  }

  private synchronized void record() {
    link.drain().forEach(evidence);
  }

  private synchronized void stop() {
    relay.close();
    record();
    try {
      evidence.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serveCounters(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] text = link.counters(nowS()).getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(200, text.length);
      exchange.getResponseBody().write(text);
    }
  }

  private void takeNews(HttpExchange exchange) throws IOException {
    try (exchange) {
      LinkNews news =
          Json.MAPPER.readValue(
              exchange.getRequestBody().readNBytes(MOST_NEWS_BYTES), LinkNews.class);
      if (news.zeroS() != null) {
        link.startNight(news.zeroS());
      }
      if (news.cuts() != null) {
        cuts = news.cuts();
      }
      news.hostByVm().forEach(link::runs);
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private double nowS() {
    return secondsAt(System.nanoTime());
  }

  /** The evidence's clock, carried on monotonically so that a step of it cannot bunch arrivals. */
  private double secondsAt(long nanos) {
    return originS + (nanos - originNanos) / 1e9;
  }
}
