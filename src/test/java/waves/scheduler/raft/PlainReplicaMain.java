package waves.scheduler.raft;

import java.io.IOException;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.DivisionInfo;

/**
 * A {@link PlainRatis} as a process. It writes once in each term that it leads, and then reads
 * without pause. It prints a {@link Replicas.Applied} line for each read.
 */
final class PlainReplicaMain {
  private PlainReplicaMain() {}

  /** Takes the arguments of {@link ReplicaMain}. */
  public static void main(String[] args) throws IOException, InterruptedException {
    var ratis = new PlainRatis(ReplicaMain.config(args));
    DivisionInfo info = ratis.info();
    long writtenIn = 0;
    while (true) {
      long term = info.getCurrentTerm();
      long askedNanos = System.nanoTime();
      if (!info.isLeaderReady()) {
        Thread.sleep(10);
      } else if (writtenIn < term) {
        writtenIn = term;
        ratis.send(RaftClientRequest.writeRequestType()).exceptionally(_ -> null).join();
      } else {
        RaftClientReply reply =
            ratis.send(RaftClientRequest.readRequestType()).exceptionally(_ -> null).join();
        if (reply != null && reply.isSuccess()) {
          System.out.println(PlainRatis.count(reply) + " 0 " + term + " 0 " + askedNanos);
        }
      }
    }
  }
}
