package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.Command;
import waves.net.Address;
import waves.net.KernelSocket;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.EventLine;
import waves.scheduler.api.EventLine.Kind;
import waves.scheduler.api.EventReader;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

/** Readers of events, against three real schedulers. */
@Timeout(180)
class EventsIT {
  private static final StillDispatcher DISPATCHER = new StillDispatcher(60, Map.of());

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private LocalCluster cluster;
  private ApiClient operator;
  private ApiClient viewer;
  private Site site;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new LocalCluster(folder, 3).startAll(_ -> DISPATCHER);
    operator = cluster.client(OPERATOR);
    viewer = cluster.client(VIEWER);
    site = SiteReader.read(Path.of("examples/demo")).withTraffic(List.of());
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    threads.close();
    operator.close();
    viewer.close();
    cluster.close();
  }

  /** Each VM that is new, or on another host than before, makes one event. */
  private void survey(int vms, String host) throws IOException {
    List<Vm> listed =
        IntStream.range(0, vms)
            .mapToObj(i ->
                new Vm("vm" + i, host, 1 << 20, 0.001, "", "", "", 0.3, 0.9, null, null, List.of()))
            .toList();
    assertThat(operator.survey(site.withVms(listed)).accepted()).isTrue();
  }

  private List<EventLine> read(@Nullable Object after) throws Exception {
    List<EventLine> lines = new ArrayList<>();
    viewer.events(after == null ? null : Cursor.parse(after.toString())).read(lines::add);
    return lines;
  }

  @Test
  void theKernelIsToldToDropAReaderThatVanishes() throws IOException {
    operator.evacuate(site);
    Address api = cluster.file.scheduler(operator.status().leader()).api();
    var tls = cluster.credentials(VIEWER).context(_ -> true);
    try (var reader = tls.getSocketFactory().createSocket(api.host(), api.port())) {
      reader
          .getOutputStream()
          .write("GET /v1/events?follow=true HTTP/1.1\r\nHost: s\r\n\r\n".getBytes(UTF_8));
      assertThat(reader.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");

      var server =
          new KernelSocket(reader.getRemoteSocketAddress(), reader.getLocalSocketAddress());
      assertThat(server.userTimeout()).hasSeconds(30);
    }
  }

  @Test
  void aStreamThatIsBrokenOffDoesNotEndWellAndLogsNoTrace() throws Exception {
    Address api = cluster.file.scheduler(operator.status().leader()).api();
    var following = HttpRequest.newBuilder(URI.create("https://" + api + "/v1/events?follow=true"));
    var tls = cluster.credentials(VIEWER).context(_ -> true);
    var log = new ByteArrayOutputStream();
    PrintStream err = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build();
        InputStream body = http.send(following.build(), BodyHandlers.ofInputStream()).body()) {
      assertThat(operator.command(Command.newBuilder().setRevoke("viewer:vera")).accepted())
          .isTrue();

      assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
      cluster.close();
    } finally {
      System.setErr(err);
    }
    assertThat(log.toString(UTF_8)).contains("event_stream_ended").doesNotContain("at io.javalin");
  }

  @Test
  void aReaderGetsEachEventOnceWhileEverySchedulerIsRestarted() throws Exception {
    assertThat(read(null)).isEmpty();
    BlockingQueue<EventLine> heard = new LinkedBlockingQueue<>();
    var following =
        threads.submit(() -> {
          viewer.events(null).follow(heard::add, _ -> {});
          return "over";
        });
    List<EventLine> lines = new ArrayList<>();
    for (String id : List.of("s0", "s1", "s2")) {
      cluster.stop(id);
      survey(lines.size() + 1, "a-1");
      lines.add(heard.poll(60, SECONDS));
      cluster.start(id, _ -> DISPATCHER);
    }
    assertThat(lines).extracting(EventLine::index).containsExactly(1L, 2L, 3L);
    assertThat(lines).extracting(EventLine::vm).containsExactly("vm0", "vm1", "vm2");
    assertThat(read(1L)).isEqualTo(lines.subList(1, 3));
    assertThat(following).isNotDone();
    assertThatThrownBy(() -> read(4L))
        .isInstanceOf(EventReader.TooFarBehind.class)
        .hasMessageContaining("last event is " + lines.getLast().cursor());
  }

  private void restartAll(Callable<?> between) throws Exception {
    List.of("s0", "s1", "s2").forEach(cluster::stop);
    between.call();
    cluster.startAll(_ -> DISPATCHER);
  }

  @Test
  void aRestoredClusterRefusesOnlyTheIndexesThatItHasLost(@TempDir Path backup) throws Exception {
    survey(2, "a-1");
    restartAll(() -> cluster.backUp(backup));
    survey(2, "a-2");
    List<EventLine> before = read(null);
    assertThat(before).extracting(EventLine::index).containsExactly(1L, 2L, 3L, 4L);

    restartAll(() -> cluster.restore(backup));
    survey(3, "a-3");

    assertThatThrownBy(() -> read(4L)).isInstanceOf(EventReader.TooFarBehind.class);
    List<EventLine> after = read(before.get(1).cursor());
    assertThat(after).extracting(EventLine::host).containsExactly("a-3", "a-3", "a-3");
    assertThat(read(after.getFirst().index())).isEqualTo(after.subList(1, 3));
    assertThat(read(null)).hasSize(5);
  }

  @Test
  void aNewClusterRefusesTheCursorOfItsPredecessor(@TempDir Path empty) throws Exception {
    survey(2, "a-1");
    String cursor = read(null).getLast().cursor();
    restartAll(() -> cluster.restore(empty));
    survey(3, "a-2");
    assertThatThrownBy(() -> read(cursor)).hasMessageContaining("from another cluster");
  }

  @Test
  void aReadThatHasBegunIsWholeThoughItsSchedulerLosesTheOthers() throws Exception {
    for (int round = 0; round < 6; round++) {
      survey(10_000, round % 2 == 0 ? "a-2" : "a-3");
    }
    var tls = cluster.credentials(VIEWER).context(_ -> true);
    Address api = cluster.file.scheduler("s0").api();
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(api.host(), api.port()));
      socket
          .getOutputStream()
          .write(("GET /v1/events HTTP/1.0\r\nHost: " + api + "\r\n\r\n").getBytes(UTF_8));
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(answer.readLine()).contains("200");
      cluster.stop("s1");
      cluster.stop("s2");
      URI ready = URI.create("https://" + api + "/readyz");
      try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
        await()
            .atMost(Duration.ofSeconds(25))
            .until(() ->
                http.send(HttpRequest.newBuilder(ready).build(), BodyHandlers.discarding())
                        .statusCode()
                    == 503);
      }

      // The hosts have no agents, which is an event too if the surveys take over ten seconds.
      assertThat(
              answer
                  .lines()
                  .filter(line -> line.startsWith("{") && !line.contains("SILENT_HOST"))
                  .count())
          .isEqualTo(60_000);
    }
  }

  @Test
  void aStuckReaderHoldsUpNothingAndLearnsHowToStartAfresh() throws Exception {
    survey(4_000, "a-1");
    var stuck = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    List<Long> indexes = new ArrayList<>();
    var slow =
        threads.submit(() -> {
          viewer
              .events(Cursor.parse("0"))
              .follow(
                  line -> {
                    stuck.complete(true);
                    return released.join() && indexes.add(line.index());
                  },
                  _ -> {});
          return "over";
        });
    stuck.get();
    for (int round = 0; round < 30; round++) {
      survey(4_000, round % 2 == 0 ? "a-2" : "a-3");
    }
    released.complete(true);

    assertThatThrownBy(slow::get)
        .cause()
        .isInstanceOf(EventReader.TooFarBehind.class)
        .hasMessageContaining("without `after`");
    assertThat(indexes).isEqualTo(LongStream.rangeClosed(1, indexes.size()).boxed().toList());
    assertThatThrownBy(() -> read(5L)).isInstanceOf(EventReader.TooFarBehind.class);

    List<EventLine> afresh = read(null);
    assertThat(afresh.getFirst().event()).isEqualTo(Kind.RESET);
    // No agent runs, so a slow machine takes long enough for the hosts to be announced as silent.
    List<EventLine> silent =
        afresh.stream()
            .filter(line ->
                line.event() == Kind.TROUBLE
                    && "SILENT_HOST".equals(String.valueOf(line.trouble())))
            .toList();
    assertThat(silent).allMatch(line -> line.index() == null);
    assertThat(silent.stream().map(EventLine::host))
        .doesNotHaveDuplicates()
        .allMatch(name -> site.hosts().stream().anyMatch(host -> host.name().equals(name)));
    assertThat(afresh.subList(1, afresh.size() - 1))
        .filteredOn(line -> !silent.contains(line))
        .hasSize(4_000)
        .allMatch(line -> line.index() == null && "a-3".equals(line.host()));
    assertThat(afresh.getLast().event()).isEqualTo(Kind.CAUGHT_UP);
    assertThat(afresh.getLast().index()).isEqualTo(31 * 4_000L + silent.size());
  }
}
