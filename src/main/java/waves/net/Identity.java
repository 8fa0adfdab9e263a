package waves.net;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Who a certificate was issued to, written {@code role:name}. */
public record Identity(Role role, String name) {
  private static final String URI_SCHEME = "waves:";
  private static final Integer URI_NAME_TYPE = 6;

  /** Refuses an empty name. */
  public Identity {
    if (name.isBlank()) {
      throw new IllegalArgumentException("an identity needs a name after '" + role.word() + ":'");
    }
  }

  /** The scheduler with this id. */
  public static Identity scheduler(String id) {
    return new Identity(Role.SCHEDULER, id);
  }

  /** The agent of this host. */
  public static Identity agent(String host) {
    return new Identity(Role.AGENT, host);
  }

  /** A person or program that may steer. */
  public static Identity operator(String name) {
    return new Identity(Role.OPERATOR, name);
  }

  /** A person or program that may only read. */
  public static Identity viewer(String name) {
    return new Identity(Role.VIEWER, name);
  }

  /** Reads the form that {@link #toString} writes. */
  public static Identity parse(String text) {
    for (Role role : Role.values()) {
      if (text.startsWith(role.word() + ":")) {
        return new Identity(role, text.substring(role.word().length() + 1));
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' is not scheduler:ID, agent:HOST, operator:NAME or viewer:NAME");
  }

  /** The verified identity at the other end of a connection. */
  public static Identity of(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      // A session that is resumed can outlast the chain that its first handshake verified.
      for (var each : session.getPeerCertificates()) {
        ((X509Certificate) each).checkValidity();
      }
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw (SSLPeerUnverifiedException)
          new SSLPeerUnverifiedException("the peer has no valid identity: " + e.getMessage())
              .initCause(e);
    }
  }

  /** The identity that a certificate names. This does not check who signed it. */
  public static Identity of(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      if (URI_NAME_TYPE.equals(name.get(0))
          && name.get(1) instanceof String uri
          && uri.startsWith(URI_SCHEME)) {
        return parse(URLDecoder.decode(uri.substring(URI_SCHEME.length()), StandardCharsets.UTF_8));
      }
    }
    throw new CertificateException("the certificate names no waves identity");
  }

  /** The file in a credentials folder that holds this identity's key and certificate. */
  public Path file(Path credentials) {
    return credentials.resolve(role.word()).resolve(escapedName() + ".pem");
  }

  /** Those of a role that have a {@link #file} in a credentials folder. */
  public static List<Identity> filedIn(Path credentials, Role role) throws IOException {
    Path folder = credentials.resolve(role.word());
    List<Identity> filed = new ArrayList<>();
    for (Path file : Files.isReadable(folder) ? MoreFiles.listFiles(folder) : List.<Path>of()) {
      try {
        Identity owner = of(Pem.certificate(Files.readString(file, StandardCharsets.ISO_8859_1)));
        if (owner.file(credentials).equals(file)) {
          filed.add(owner);
        }
      } catch (GeneralSecurityException | IOException _) {
        // People keep other things here too, such as a copy for their browser.
      }
    }
    return filed;
  }

  String uri() {
    return URI_SCHEME + role.word() + ":" + escapedName();
  }

  private String escapedName() {
    return URLEncoder.encode(name, StandardCharsets.UTF_8);
  }

  @Override
  public String toString() {
    return role.word() + ":" + name;
  }
}
