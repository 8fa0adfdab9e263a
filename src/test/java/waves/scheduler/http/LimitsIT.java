package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import com.google.protobuf.UnknownFieldSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Exclude;
import waves.control.proto.Inventory;
import waves.control.proto.SetSchedule;
import waves.control.proto.VmSpec;
import waves.net.Address;
import waves.net.Identity;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.ApiClient;
import waves.site.SiteReader;
import waves.world.generate.Generator;

/** One request past a limit is refused at once, and the others are served. */
class LimitsIT {
  private final CompletableFuture<Boolean> stuck = new CompletableFuture<>();
  private final CompletableFuture<Boolean> freed = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();

  @TempDir Path folder;
  private LocalCluster cluster;
  private ApiClient client;

  /** The first inventory holds the decision loop until the test frees it. */
  @BeforeEach
  void start() throws IOException {
    cluster =
        new LocalCluster(folder, 1)
            .startAll(_ -> {
              stuck.complete(true);
              freed.join();
              return new StillDispatcher(60, Map.of());
            });
    client = cluster.client(OPERATOR);
    client.status();
  }

  @AfterEach
  void stop() throws IOException {
    freed.complete(true);
    closeSockets();
    client.close();
    cluster.close();
  }

  @Test
  void aFifthReadOfEveryVmIsRefused() throws IOException {
    var site = SiteReader.read(Path.of("examples/demo"));
    var survey = new FutureTask<>(() -> client.survey(site));
    Thread.startVirtualThread(survey);
    stuck.join();

    var answers = send(5, "GET /v1/vms HTTP/1.1\r\nHost: s\r\n\r\n");

    assertThat(first(answers)).startsWith("HTTP/1.1 429").contains("Retry-After: 1");
    assertThat(client.replica("s0").id()).as("other reads are served meanwhile").isEqualTo("s0");
    freed.complete(true);
    assertThat(answers.stream().map(CompletableFuture::join))
        .filteredOn(head -> head.startsWith("HTTP/1.1 200"))
        .hasSize(4);
    assertThat(client.vms()).hasSameSizeAs(site.vms());
  }

  @Test
  void aClientThatHoldsEveryPlaceDoesNotShutAnotherOut() throws IOException {
    freed.complete(true);
    client.survey(Generator.hall(40_000, 1).site());
    for (int reader = 1; reader <= 4; reader++) {
      first(send(1, "GET /v1/vms HTTP/1.1\r\nHost: s\r\n\r\n"));
    }

    assertThat(first(send(VIEWER, 1, "GET /v1/vms HTTP/1.1\r\nHost: s\r\n\r\n")))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aClientThatFloodsIsRefusedWhileOthersAreServed() throws Exception {
    freed.complete(true);
    String read = "GET /v1/replica HTTP/1.1\r\nHost: s\r\n\r\n";
    var refused = new CompletableFuture<String>();
    for (int i = 0; i < 64; i++) {
      Socket socket = connect(OPERATOR);
      socket.getOutputStream().write(read.repeat(100).getBytes(US_ASCII));
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      Thread.startVirtualThread(() -> {
        try {
          in.lines().filter(line -> line.contains("Too many")).forEach(refused::complete);
        } catch (UncheckedIOException closed) {
          refused.cancel(false);
        }
      });
    }

    assertThat(refused.get(60, SECONDS)).contains("operator:", "50 reads a second");
    assertThat(first(send(VIEWER, 1, read))).startsWith("HTTP/1.1 200");
    assertThat(first(send(OPERATOR, 1, read)))
        .as("the flood's own user, on a new connection")
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aReadCountsUntilItsReaderHasTakenTheAnswer() throws IOException {
    freed.complete(true);
    // Far more than the sockets' buffers hold.
    client.survey(Generator.hall(40_000, 1).site());
    for (int reader = 1; reader <= 5; reader++) {
      assertThat(first(send(1, "GET /v1/vms HTTP/1.1\r\nHost: s\r\n\r\n")))
          .startsWith(reader <= 4 ? "HTTP/1.1 200" : "HTTP/1.1 429");
    }
  }

  @Test
  void bodiesPastTheLimitInAllAreRefusedUntilOthersEnd() throws IOException {
    freed.complete(true);
    String post =
        "POST /v1/commands HTTP/1.1\r\nHost: s\r\nContent-Type: application/json\r\n"
            + "Content-Length: %d\r\n\r\n";

    var answers = send(3, post.formatted(Bodies.MAX_BYTES) + "{");

    assertThat(first(answers)).startsWith("HTTP/1.1 429");
    closeSockets();
    String whole = post.formatted(Bodies.MAX_BYTES) + " ".repeat(Bodies.MAX_BYTES);
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> first(send(1, whole)).startsWith("HTTP/1.1 400"));
  }

  @Test
  void aCommandPastALimitIsRefusedBeforeTheLog() throws IOException {
    freed.complete(true);
    client.survey(SiteReader.read(Path.of("examples/demo")));
    var mail = Exclude.newBuilder().addAllVms(Collections.nCopies(4 << 20, "mail"));
    var unknown = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    var newer = Exclude.newBuilder().addVms("mail");
    newer.setUnknownFields(UnknownFieldSet.newBuilder().addField(99, unknown).build());

    refused(Command.newBuilder().setExclude(mail), "100,000 names");
    refused(Command.newBuilder().setExclude(newer), "does not know field 99 of Exclude");
    refused(Command.newBuilder().setResolveVm("x".repeat(5 << 20)), "4 MiB beside its inventory");
    refused(Command.newBuilder().setSetSchedule(SetSchedule.newBuilder()), "or both");
    refused(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setStartEpochMs(Long.MAX_VALUE)),
        "from 1970 to 9999");
    refused(
        Command.newBuilder().setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(0)),
        "A deadline must be after");
    refused(
        Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true).addVms("mail")),
        "or else everything");
    Inventory.Builder huge = Inventory.newBuilder();
    huge.addAllVms(Collections.nCopies(20_000_000, VmSpec.getDefaultInstance()));
    refused(Command.newBuilder().setSurvey(huge), "needs a heap of");
    assertThat(client.actions()).hasSize(1);
  }

  private void refused(Command.Builder command, String why) {
    assertThatThrownBy(() -> client.command(command.setId("past-a-limit")))
        .hasMessageContaining(why);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/commands", "/v1/replica/replace"})
  void aRequestThatIsCutShortIsItsSendersFault(String path) throws IOException {
    String head = "POST %s HTTP/1.1\r\nHost: s\r\nContent-Type: application/json\r\n";

    var answers = send(1, head.formatted(path) + "Content-Length: 100\r\n\r\n{");
    sockets.getFirst().shutdownOutput();

    assertThat(first(answers)).startsWith("HTTP/1.1 400");
  }

  /** The heads of the answers to one request on each of several connections. */
  private List<CompletableFuture<String>> send(int count, String request) throws IOException {
    return send(OPERATOR, count, request);
  }

  private Socket connect(Identity user) throws IOException {
    Address api = cluster.file.scheduler("s0").api();
    var tls = cluster.credentials(user).context(_ -> true).getSocketFactory();
    var tcp = new Socket(api.host(), api.port());
    sockets.add(tcp);
    return tls.createSocket(tcp, api.host(), api.port(), true);
  }

  private List<CompletableFuture<String>> send(Identity user, int count, String request)
      throws IOException {
    List<CompletableFuture<String>> heads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Socket socket = connect(user);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      heads.add(
          CompletableFuture.supplyAsync(
              () -> String.join("\n", in.lines().takeWhile(line -> !line.isEmpty()).toList()),
              Thread::startVirtualThread));
    }
    return heads;
  }

  private static String first(List<CompletableFuture<String>> answers) {
    return (String) CompletableFuture.anyOf(answers.toArray(CompletableFuture<?>[]::new)).join();
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
