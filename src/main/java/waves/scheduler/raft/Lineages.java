package waves.scheduler.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import waves.scheduler.raft.wire.Lineage;

/** How two {@link Lineage}s compare and merge, and how one travels with Ratis's requests. */
final class Lineages {
  /** A field that Ratis does not use. It passes such fields on, and older releases ignore them. */
  private static final int STAMP_FIELD = 7_700;

  private Lineages() {}

  /** Until one of them is sealed, nothing tells two clusters apart. */
  static boolean areOfOneCluster(Lineage one, Lineage other) {
    return !(one.getSealed() || other.getSealed())
        || !Collections.disjoint(one.getFoundersList(), other.getFoundersList());
  }

  /** Whether it comes from a release that keeps none. */
  static boolean isMissing(Lineage lineage) {
    return lineage.getFoundersCount() == 0;
  }

  static long generation(Lineage lineage, String id) {
    return lineage.getGenerationsOrDefault(id, 0);
  }

  /** Whether the first knows of a later disk of this member than the second does. */
  static boolean isAhead(Lineage one, Lineage other, String id) {
    return !isMissing(other) && generation(one, id) > generation(other, id);
  }

  /** All that both know, but for what the second says of these members' disks. */
  static Lineage merge(Lineage own, Lineage heard, List<String> except) {
    Lineage.Builder merged = ColdStarts.adopt(own, heard).toBuilder();
    if (!own.getSealed()) {
      var founders = new TreeSet<>(own.getFoundersList());
      founders.addAll(heard.getFoundersList());
      merged.clearFounders().addAllFounders(founders).setSealed(heard.getSealed());
    }
    heard
        .getGenerationsMap()
        .forEach((id, generation) -> {
          if (!except.contains(id) && generation > generation(own, id)) {
            merged.putGenerations(id, generation);
          }
        });
    return merged.build();
  }

  static RaftRpcRequestProto stamp(RaftRpcRequestProto request, Lineage sender) {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(ColdStarts.shorten(sender).toByteArray()));
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(STAMP_FIELD, field.build()).build())
        .build();
  }

  static Lineage stampOf(RaftRpcRequestProto request) {
    var parts = request.getUnknownFields().getField(STAMP_FIELD).getLengthDelimitedList();
    try {
      return Lineage.parseFrom(ByteString.copyFrom(parts).toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a request's lineage cannot be read", e);
    }
  }
}
