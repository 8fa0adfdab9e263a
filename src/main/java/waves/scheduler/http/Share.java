package waves.scheduler.http;

import java.util.concurrent.CompletableFuture;

/** A part of something that is limited, which is given back on close. */
final class Share implements AutoCloseable {
  private final Runnable giveBack;
  private CompletableFuture<?> work = CompletableFuture.completedFuture(true);

  Share(Runnable giveBack) {
    this.giveBack = giveBack;
  }

  /** For what is too small to count. */
  static Share none() {
    return new Share(() -> {});
  }

  /** It stays taken after its close, until this work has ended too. */
  void holdFor(CompletableFuture<?> unfinished) {
    work = unfinished;
  }

  @Override
  public void close() {
    var _ = work.whenComplete((_, _) -> giveBack.run());
  }
}
