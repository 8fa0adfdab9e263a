package waves.released.site;

import com.google.common.base.Strings;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A virtual machine, with the site's default limits filled in. An absent label is empty.
 *
 * @param name what its hypervisor and the operator call it, which a later VM may take again
 * @param maxThrottle from 0 to 1
 * @param dirtyBytesPerS the operator's guess
 * @param hotBytes the operator's guess
 * @param coldMoveReason why it cannot be moved while it runs, if the operator knows that it cannot
 * @param uuid what tells it from any other VM that ever has its name, in lower case, or empty
 */
public record Vm(
    String name,
    String host,
    long memoryBytes,
    double vcpus,
    String app,
    String affinityGroup,
    String spreadGroup,
    double maxDowntimeS,
    double maxThrottle,
    @Nullable Double dirtyBytesPerS,
    @Nullable Long hotBytes,
    List<String> ips,
    @Nullable String coldMoveReason,
    CompressionPolicy compression,
    VmRules rules,
    String uuid,
    VmDisks disks) {

  public Vm {
    coldMoveReason = Strings.emptyToNull(coldMoveReason);
  }

  public Vm on(String otherHost) {
    return with(otherHost, memoryBytes, maxDowntimeS, maxThrottle, dirtyBytesPerS, hotBytes);
  }

  public Vm withLimits(double downtimeS, double throttle) {
    return with(host, memoryBytes, downtimeS, throttle, dirtyBytesPerS, hotBytes);
  }

  public Vm withCompression(CompressionPolicy stated) {
    return with(coldMoveReason, stated, rules, uuid, disks);
  }

  /** The same VM, whose needs do not keep it off these hosts. */
  public Vm withOwnHosts(String... hosts) {
    if (rules.needs().isEmpty()) {
      return this;
    }
    List<String> others =
        Stream.of(hosts).filter(own -> !own.isEmpty() && !own.equals(host)).toList();
    return withRules(rules.withOwnHosts(others));
  }

  public Vm withRules(VmRules own) {
    return with(coldMoveReason, compression, own, uuid, disks);
  }

  /** Whether that UUID is another VM's, with or without hyphens. An empty one tells nothing. */
  public boolean isOtherThan(String otherUuid) {
    return !uuid.isEmpty()
        && !otherUuid.isEmpty()
        && !uuid.replace("-", "").equals(otherUuid.replace("-", ""));
  }

  /** The shared storage that holds its disks, or empty. */
  public String store() {
    return disks.store();
  }

  public Vm withDisks(VmDisks own) {
    return with(coldMoveReason, compression, rules, uuid, own);
  }

  private Vm with(
      String otherHost,
      long bytes,
      double downtimeS,
      double throttle,
      @Nullable Double dirty,
      @Nullable Long hot) {
    return new Vm(
        name,
        otherHost,
        bytes,
        vcpus,
        app,
        affinityGroup,
        spreadGroup,
        downtimeS,
        throttle,
        dirty,
        hot,
        ips,
        coldMoveReason,
        compression,
        rules,
        uuid,
        disks);
  }

  private Vm with(
      @Nullable String reason,
      CompressionPolicy stated,
      VmRules own,
      String ownUuid,
      VmDisks ownDisks) {
    return new Vm(
        name,
        host,
        memoryBytes,
        vcpus,
        app,
        affinityGroup,
        spreadGroup,
        maxDowntimeS,
        maxThrottle,
        dirtyBytesPerS,
        hotBytes,
        ips,
        reason,
        stated,
        own,
        ownUuid,
        ownDisks);
  }
}
