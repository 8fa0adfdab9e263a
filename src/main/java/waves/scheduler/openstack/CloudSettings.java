package waves.scheduler.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import waves.site.BadInput;
import waves.site.Json;

/** One cloud of a clouds.yaml: how to log in, whom to trust, and which endpoints to use. */
final class CloudSettings {
  private final String where;
  private final JsonNode all;

  CloudSettings(String where, JsonNode all) {
    this.where = where;
    this.all = all;
  }

  URI tokensUrl() {
    return URI.create(
        url("auth_url", required("auth_url")).replaceFirst("/v(3|2\\.0)$", "") + "/v3/auth/tokens");
  }

  /** The body of a request for a token. */
  JsonNode login() {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ObjectNode identity = body.withObject("/auth/identity");
    String type = text("auth_type").replaceFirst("^v3", "");
    if (type.equals("applicationcredential")
        || (type.isEmpty() && !text("application_credential_secret").isEmpty())) {
      identity.putArray("methods").add("application_credential");
      ObjectNode credential =
          identity
              .putObject("application_credential")
              .put("secret", required("application_credential_secret"));
      if (text("application_credential_id").isEmpty()) {
        credential
            .put("name", required("application_credential_id", "application_credential_name"))
            .set("user", user());
      } else {
        credential.put("id", text("application_credential_id"));
      }
    } else if (type.isEmpty() || type.equals("password")) {
      identity.putArray("methods").add("password");
      identity.putObject("password").set("user", user().put("password", required("password")));
      body.withObject("/auth/scope")
          .set(
              "project",
              named("project", text("project_id", "tenant_id"), "project_name", "tenant_name"));
    } else {
      throw new BadInput(where + ": auth_type must be password or v3applicationcredential");
    }
    return body;
  }

  private ObjectNode user() {
    return named("user", text("user_id"), "username", "user_name");
  }

  /** Keystone takes an id, or a name within a domain. */
  private ObjectNode named(String kind, String id, String... nameKeys) {
    ObjectNode named = Json.MAPPER.createObjectNode();
    if (!id.isEmpty()) {
      return named.put("id", id);
    }
    ObjectNode domain = named.put("name", required(nameKeys)).putObject("domain");
    for (String prefix : List.of(kind + "_domain_", "domain_", "default_domain_")) {
      for (String by : List.of("id", "name")) {
        if (domain.isEmpty() && !text(prefix + by).isEmpty()) {
          domain.put(by, text(prefix + by));
        }
      }
    }
    if (domain.isEmpty()) {
      domain.put("id", all.path("default_domain").asText("default"));
    }
    return named;
  }

  /** The URL of a service, with no slash at its end. */
  String endpoint(String type, JsonNode catalog) {
    String override = type + "_endpoint_override";
    if (!text(override).isEmpty()) {
      return url(override, text(override));
    }
    String given = text(type + "_interface", "interface", "endpoint_type").replace("URL", "");
    String side = given.isEmpty() ? "public" : given;
    Map<String, String> byRegion = new TreeMap<>();
    catalog
        .valueStream()
        .filter(service -> service.path("type").asText().equals(type))
        .flatMap(service -> service.path("endpoints").valueStream())
        .filter(endpoint -> endpoint.path("interface").asText().equals(side))
        .forEach(endpoint ->
            byRegion.putIfAbsent(
                endpoint.path("region_id").asText(""), endpoint.path("url").asText()));
    String region = text("region_name");
    String url =
        region.isEmpty() && byRegion.size() == 1
            ? Iterables.getOnlyElement(byRegion.values())
            : byRegion.get(region);
    if (url == null) {
      throw new BadInput(
          byRegion.isEmpty()
              ? "%s: the catalog has no %s endpoint for %s".formatted(where, side, type)
              : "%s: give region_name or --cloud-region, as one of %s"
                  .formatted(where, byRegion.keySet()));
    }
    return url("the catalog's endpoint for " + type, url);
  }

  private String url(String what, String text) {
    try {
      var uri = new URI(text);
      if (text.matches("https?://[^@?#]*") && uri.getHost() != null) {
        return CharMatcher.is('/').trimTrailingFrom(text);
      }
    } catch (URISyntaxException _) {
      // Its message quotes the URL, which may hold a password.
    }
    throw new BadInput(
        "%s: %s must be http://HOST or https://HOST, with any port and path"
            .formatted(where, what));
  }

  SSLContext tls() throws IOException {
    if (!text("cert").isEmpty()) {
      throw new BadInput(where + ": client certificates (cert) are not supported");
    }
    String file =
        text("cacert")
            .replaceFirst("^~", Matcher.quoteReplacement(System.getProperty("user.home")));
    if (file.isEmpty()
        && text("verify").matches("(?i)false|no|off")
        && tokensUrl().getScheme().equals("https")) {
      throw new BadInput(
          where
              + ": verify is off, which would give an administrator's credentials to any server."
              + " Name the cloud's certificate, or its authority's, in cacert");
    }
    try {
      if (file.isEmpty()) {
        return SSLContext.getDefault();
      }
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      try (InputStream in = Files.newInputStream(Path.of(file))) {
        for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
          trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
        }
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new BadInput("%s: cacert %s holds no certificates".formatted(where, file), e);
    }
  }

  private String required(String... keys) {
    if (text(keys).isEmpty()) {
      throw new BadInput("%s: lacks %s".formatted(where, keys[0]));
    }
    return text(keys);
  }

  /** The first of these settings that is given, under {@code auth} or beside it. */
  private String text(String... keys) {
    return Stream.of(keys)
        .map(key -> all.path("auth").path(key).asText(all.path(key).asText()))
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  @Override
  public String toString() {
    return where;
  }
}
