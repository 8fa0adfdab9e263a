package waves.scheduler.counters;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;

/**
 * An HTTP server that has counters, and the credentials that it wants. No message of this class
 * holds a credential or a URL's query, which may hold one.
 */
public final class Endpoint {
  private static final long TIMEOUT_S = 2;
  static final long MAX_BYTES = 8 << 20;
  private static final Pattern CREDENTIALS =
      Pattern.compile("(?i)\uFEFF?\\s*(?:basic +(?<basic>.*:.*)|bearer +(?<bearer>[!-~]+) *)\\R*");

  /** Making it loads the JDK's TLS and trust store, which must not hold up a scheduler's start. */
  private static final Supplier<HttpClient> HTTP =
      Suppliers.memoize(() -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());

  private final URI uri;
  private final @Nullable Path credentials;

  private Endpoint(URI uri, @Nullable Path credentials) {
    this.uri = uri;
    this.credentials = credentials;
  }

  /**
   * Checks the URL and the file. The file is read again for each request, so that it can be
   * rotated.
   *
   * @param credentials holds {@code Basic USER:PASSWORD} or {@code Bearer TOKEN}
   */
  public static Endpoint of(String url, @Nullable Path credentials) throws IOException {
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException e) {
      throw new BadInput("a URL for counters is malformed: " + e.getReason());
    }
    if (String.valueOf(uri.getRawAuthority()).contains("@")) {
      throw new BadInput(
          "a URL for counters must not hold a user or a password: give them in a file, with"
              + " --prometheus-auth or --counters-auth");
    }
    if (uri.getHost() == null || !String.valueOf(uri.getScheme()).matches("https?")) {
      throw new BadInput("a URL for counters must begin with http://HOST or https://HOST");
    }
    if (credentials != null) {
      authorization(credentials);
    }
    return new Endpoint(uri, credentials);
  }

  /** Gets the page at the URL itself. */
  String get() throws IOException, InterruptedException {
    return get(uri);
  }

  /** Gets a path, with its query, below the URL. */
  String get(String path) throws IOException, InterruptedException {
    return get(URI.create(toString().replaceAll("/+$", "") + path));
  }

  @Override
  public String toString() {
    return uri.getScheme() + "://" + uri.getRawAuthority() + uri.getRawPath();
  }

  private String get(URI page) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(page);
    if (credentials != null) {
      request.header("Authorization", authorization(credentials));
    }
    var call =
        HTTP.get()
            .sendAsync(request.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_BYTES));
    try {
      HttpResponse<String> response = call.get(TIMEOUT_S, TimeUnit.SECONDS);
      if (response.statusCode() != 200) {
        throw new IOException("HTTP status " + response.statusCode() + ": " + why(response));
      }
      return response.body();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("no answer within " + TIMEOUT_S + " s", e);
    } finally {
      call.cancel(true);
    }
  }

  /** A page that refuses credentials may repeat them, so it is not quoted. */
  private String why(HttpResponse<String> response) {
    if (response.statusCode() != 401 && response.statusCode() != 403) {
      return response.body().substring(0, Math.min(response.body().length(), 300));
    }
    return credentials == null
        ? "it wants credentials: see --prometheus-auth and --counters-auth"
        : "it refuses the credentials in " + credentials;
  }

  private static String authorization(Path file) throws IOException {
    Matcher line = CREDENTIALS.matcher(Files.readString(file));
    if (!line.matches()) {
      throw new IOException(file + " must hold one line: Basic USER:PASSWORD, or Bearer TOKEN");
    }
    String basic = line.group("basic");
    return basic == null
        ? "Bearer " + line.group("bearer")
        : "Basic " + Base64.getEncoder().encodeToString(basic.getBytes(UTF_8));
  }
}
