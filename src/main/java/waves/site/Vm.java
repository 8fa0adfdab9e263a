package waves.site;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Objects;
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
 * @param power whether it is shut off. Its size is that of its next start, except {@link
 *     #asItMoves}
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
    VmDisks disks,
    Power power) {
  /** What plans allow for a shut-off VM's definition, NVRAM and TPM state, at the least. */
  private static final long LEAST_STATE_BYTES = 1 << 20;

  /** One with no rules of its own, that may be compressed and is not known to need a cold move. */
  public Vm(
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
      List<String> ips) {
    this(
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
        null,
        CompressionPolicy.UNSTATED,
        VmRules.NONE,
        "",
        VmDisks.UNSTATED,
        Power.ON);
  }

  public Vm {
    coldMoveReason = Strings.emptyToNull(coldMoveReason);
    // A site in JSON may leave it out.
    power = Objects.requireNonNullElse(power, Power.ON);
  }

  public Vm on(String otherHost) {
    return with(otherHost, memoryBytes, maxDowntimeS, maxThrottle, dirtyBytesPerS, hotBytes);
  }

  public Vm withLimits(double downtimeS, double throttle) {
    return with(host, memoryBytes, downtimeS, throttle, dirtyBytesPerS, hotBytes);
  }

  public Vm withMemory(long bytes) {
    return with(host, bytes, maxDowntimeS, maxThrottle, dirtyBytesPerS, hotBytes);
  }

  public Vm withGuesses(@Nullable Double dirty, @Nullable Long hot) {
    return with(host, memoryBytes, maxDowntimeS, maxThrottle, dirty, hot);
  }

  public Vm withColdMoveReason(@Nullable String reason) {
    return with(reason, compression, rules, uuid, disks);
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

  /** The same VM, which any host with room may take. */
  public Vm withoutConstraints() {
    return inGroups(affinityGroup, "").withRules(rules.withPlacement(List.of(), false, ""));
  }

  /** The same VM, in no declared group. */
  public Vm withoutGroup() {
    return inGroups("", spreadGroup);
  }

  private Vm inGroups(String affinity, String spread) {
    return new Vm(
        name,
        host,
        memoryBytes,
        vcpus,
        app,
        affinity,
        spread,
        maxDowntimeS,
        maxThrottle,
        dirtyBytesPerS,
        hotBytes,
        ips,
        coldMoveReason,
        compression,
        rules,
        uuid,
        disks,
        power);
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

  public Vm withUuid(String own) {
    return with(coldMoveReason, compression, rules, own, disks);
  }

  /** The shared storage that holds its disks, or empty. */
  public String store() {
    return disks.store();
  }

  public Vm withStore(String own) {
    return withDisks(disks.on(own));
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
        disks,
        power);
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
        ownDisks,
        power);
  }

  public Vm withPower(Power next) {
    return next == power ? this : withPower(next, vcpus);
  }

  public Vm withPower(Power next, double cores) {
    return new Vm(
        name,
        host,
        memoryBytes,
        cores,
        app,
        affinityGroup,
        spreadGroup,
        maxDowntimeS,
        maxThrottle,
        dirtyBytesPerS,
        hotBytes,
        ips,
        coldMoveReason,
        compression,
        rules,
        uuid,
        disks,
        next);
  }

  /** Whether it has no process, with or without saved memory. */
  @JsonIgnore
  public boolean isShutOff() {
    return power != Power.ON;
  }

  /** The memory that it takes on its host. */
  public long roomBytes() {
    return isShutOff() ? rules.reservedBytes() : memoryBytes;
  }

  /** The VM as plans and moves see it, where only its row says how much memory it has saved. */
  public Vm asItMoves() {
    return asItMoves(power == Power.SAVED ? memoryBytes : 0);
  }

  /**
   * The VM as plans and moves see it. One that is shut off needs no dedicated parts, and no cores
   * unless its cloud reserves them. It writes nothing, and the memory that its move sends is only
   * its stored state.
   */
  public Vm asItMoves(long stateBytes) {
    return !isShutOff()
        ? this
        : withPower(power, rules.reservedBytes() > 0 ? vcpus : 0)
            .withMemory(Math.max(LEAST_STATE_BYTES, stateBytes))
            .withGuesses(0.0, 0L)
            .withColdMoveReason(null)
            .withRules(rules.withDedicated(Dedicated.NONE))
            .withDisks(disks.withWrites(0));
  }

  /**
   * What a plan has of a VM that has stopped: it takes no room, and keeps its spread group away.
   */
  public Vm asPlaceholder() {
    return new Vm(
            name, host, 0, 0, "", "", spreadGroup, maxDowntimeS, maxThrottle, null, null, List.of())
        .withRules(new VmRules(List.of(), rules.spreadByRack(), "", null, null));
  }

  /** Whether {@link #asPlaceholder} made it. */
  public boolean takesNoRoom() {
    return memoryBytes == 0 && vcpus == 0 && !spreadGroup.isEmpty();
  }
}
