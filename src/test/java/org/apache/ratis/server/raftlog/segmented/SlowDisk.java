package org.apache.ratis.server.raftlog.segmented;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;
import org.jspecify.annotations.NullMarked;

/**
 * Holds back the writes of the next Raft log that is opened. It lives in Ratis's package, because
 * only a task in the writer's own queue can stop a writer that has started.
 */
@NullMarked
public final class SlowDisk implements AutoCloseable {
  private static final String WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

  private final CompletableFuture<DataBlockingQueue<SegmentedRaftLog.Task>> queue =
      new CompletableFuture<>();
  private CompletableFuture<Boolean> works = new CompletableFuture<>();

  /** The disk begins stalled. */
  @SuppressWarnings("unchecked")
  public SlowDisk() {
    CompletableFuture<Boolean> first = works;
    CodeInjectionForTesting.put(
        WRITER_STARTS,
        (_, _, arguments) -> {
          queue.complete((DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
          return first.join();
        });
  }

  /** Holds back every write that is queued after this call. */
  public void stall() {
    works = new CompletableFuture<>();
    queue.join().offer(new Wait(works));
  }

  public void resume() {
    works.complete(true);
  }

  @Override
  public void close() {
    resume();
    CodeInjectionForTesting.remove(WRITER_STARTS);
  }

  private static final class Wait extends SegmentedRaftLog.Task {
    private final CompletableFuture<Boolean> end;

    Wait(CompletableFuture<Boolean> end) {
      this.end = end;
    }

    @Override
    void execute() {
      end.join();
    }

    @Override
    long getEndIndex() {
      return RaftLog.INVALID_LOG_INDEX;
    }
  }
}
