package waves.scheduler.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import waves.net.ClusterFile;
import waves.report.Page;

/**
 * Serves the live page, which holds nothing but the schedulers' addresses. A page that one
 * scheduler served may read the report from any other, so that it outlives its server.
 */
final class WebPage {
  static final String REPORT_PATH = "/v1/report";

  @SuppressWarnings("ArrayRecordComponent")
  private record Built(List<String> origins, byte[] page) {}

  private final ClusterFile cluster;
  private final Supplier<List<ClusterFile.Scheduler>> members;
  private volatile Built built;

  WebPage(ClusterFile cluster, Supplier<List<ClusterFile.Scheduler>> members) throws IOException {
    this.cluster = cluster;
    this.members = members;
    built = build(origins(cluster.schedulers()));
  }

  private static Built build(List<String> origins) throws IOException {
    return new Built(origins, Page.live(origins));
  }

  /** The members', or the cluster file's while this scheduler knows of none. */
  private List<String> origins() {
    List<ClusterFile.Scheduler> now = members.get();
    return origins(now.isEmpty() ? cluster.schedulers() : now);
  }

  private static List<String> origins(List<ClusterFile.Scheduler> schedulers) {
    return schedulers.stream()
        .map(one -> ("https://" + one.api()).toLowerCase(Locale.ROOT).replaceFirst(":443$", ""))
        .toList();
  }

  void addTo(JavalinConfig config) {
    config.routes.get("/", this::serve);
    config.routes.before(REPORT_PATH, this::share);
    config.routes.options(REPORT_PATH, context -> context.status(HttpStatus.NO_CONTENT));
  }

  private void serve(Context context) throws IOException {
    List<String> origins = origins();
    if (!built.origins().equals(origins)) {
      built = build(origins);
    }
    context
        .header(Header.CACHE_CONTROL, "no-store")
        .header(Header.CONTENT_SECURITY_POLICY, "frame-ancestors 'none'")
        .contentType("text/html; charset=utf-8")
        .result(built.page());
  }

  private void share(Context context) {
    String origin = context.header(Header.ORIGIN);
    if (origin != null && origins().contains(origin)) {
      context
          .header(Header.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
          .header(Header.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true")
          .header(Header.ACCESS_CONTROL_ALLOW_HEADERS, Header.AUTHORIZATION)
          .header(Header.ACCESS_CONTROL_MAX_AGE, "3600");
    }
  }
}
