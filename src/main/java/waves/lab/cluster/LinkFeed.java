package waves.lab.cluster;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import waves.lab.link.LinkNews;
import waves.lab.relay.Cut;
import waves.site.Json;

/** Keeps one link told of the night's start, where VMs run, and the cuts. It retries for ever. */
final class LinkFeed implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final HttpClient http;
  private final LabLayout.LinkEnd link;
  private final Path credentials;
  private final Thread sender;
  private final Map<String, String> hostByVm = new HashMap<>();
  private @Nullable URI uri;
  private @Nullable Double zeroS;
  private @Nullable List<Cut> cuts;
  private @Nullable CompletableFuture<Boolean> unsent;

  LinkFeed(HttpClient http, LabLayout.LinkEnd link, Path credentials) {
    this.http = http;
    this.link = link;
    this.credentials = credentials;
    sender = Thread.ofVirtual().start(this::run);
  }

  /** Completes once the link has taken it. */
  synchronized CompletableFuture<Boolean> tell(LinkNews news) {
    zeroS = news.zeroS() == null ? zeroS : news.zeroS();
    cuts = news.cuts() == null ? cuts : news.cuts();
    hostByVm.putAll(news.hostByVm());
    if (unsent == null) {
      unsent = new CompletableFuture<>();
    }
    notifyAll();
    return unsent;
  }

  @Override
  public void close() {
    sender.interrupt();
  }

  private void run() {
    try {
      while (true) {
        LinkNews news;
        CompletableFuture<Boolean> taken;
        synchronized (this) {
          while (unsent == null) {
            wait();
          }
          news = new LinkNews(zeroS, Map.copyOf(hostByVm), cuts);
          taken = unsent;
          hostByVm.clear();
          unsent = null;
        }
        while (!send(news)) {
          Thread.sleep(RETRY);
        }
        taken.complete(true);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean send(LinkNews news) throws InterruptedException {
    try {
      if (uri == null) {
        uri = URI.create("http://" + link.http() + LinkNews.path(credentials));
      }
      var body = HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(news));
      HttpRequest request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).POST(body).build();
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 204;
    } catch (IOException unreachable) {
      return false;
    }
  }
}
