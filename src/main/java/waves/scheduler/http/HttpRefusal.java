package waves.scheduler.http;

import io.javalin.http.HttpStatus;

/** Ends a request with a status, and a reason for its sender. */
final class HttpRefusal extends RuntimeException {
  private final HttpStatus status;

  HttpRefusal(HttpStatus status, String reason) {
    super(reason, null, false, false);
    this.status = status;
  }

  HttpStatus status() {
    return status;
  }

  /** Ends a request that only the leader can serve. */
  static final class NotLeader extends RuntimeException {
    NotLeader() {
      super(null, null, false, false);
    }
  }
}
