package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.Idle;

/**
 * What a source tells a destination of a guest, before either has begun a job.
 *
 * @param definition null from an agent that is too old to keep a second copy from starting
 * @param needs those that only the source knows, or null from an agent that is too old to say
 * @param chains its disks, or null from an agent that is too old to move any
 * @param paused why the guest is not executing, or null if it is. An agent that is too old to keep
 *     such a guest stopped refuses this field, and so the guest
 */
record DomainDescription(
    Phases.Begun begun,
    Cpu cpu,
    @Nullable Definition definition,
    @Nullable List<Need> needs,
    @Nullable List<Relocation.Chain> chains,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Idle paused) {
  /**
   * What the destination says once its QEMU listens.
   *
   * @param digest of the live domain that it went by
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Answer(byte[] cookie, String digest) {}

  /** Only a running guest's description comes from libvirt's Begin, which gives a cookie. */
  boolean ofShutOffGuest() {
    return begun.cookie().length == 0;
  }

  /** Leaves out the balloon's size, which a guest may change at any time. */
  static String liveDigest(String xml) {
    return digest(Mark.strip(xml).replaceFirst("<currentMemory[^/]*/", ""));
  }

  static String digest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }
}
