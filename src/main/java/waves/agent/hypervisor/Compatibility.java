package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.proto.CpuAnswer;

/** Tells before any move which destinations can take a guest. Its calls change nothing. */
public interface Compatibility extends Capability {
  /** The latest {@link Requirement#format} that this release can read. */
  int FORMAT = 3;

  /** Which of a guest's moves a requirement concerns. */
  enum Way {
    /** Its destination must meet it. Its present host cannot usefully be asked. */
    OUT,
    /** Its destination must meet it, and so must its present host if the guest is to come back. */
    OUT_AND_BACK,
    /** A destination that objects still takes the guest, which then cannot come back. */
    BACK
  }

  /**
   * One thing that a guest needs of its destination.
   *
   * @param terms the driver's own, which the agents pass on unread
   * @param words for people, as in "the bridge br7"
   * @param format agents that know only earlier formats cannot read the terms, and are not asked
   * @param ifCopiedFrom if set, it matters only where the guest's disks are copied from this store
   * @param unlessCopiedFrom if set, it matters only where they stay on this store
   */
  record Requirement(
      String terms,
      String words,
      int format,
      Way way,
      @Nullable String ifCopiedFrom,
      @Nullable String unlessCopiedFrom) {}

  /** The running guests, by each thing that they need. */
  Map<Requirement, List<String>> requirements() throws IOException;

  /** For each requirement's terms in turn, why this host cannot meet it, if it cannot. */
  List<Optional<String>> objections(List<String> terms) throws IOException;

  /** An answer that has only what the guests claim, and what else is taken on this host. */
  CpuAnswer claims() throws IOException;
}
