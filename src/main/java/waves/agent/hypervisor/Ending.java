package waves.agent.hypervisor;

/** An attempt's final outcome in the log, as it concerns one of its two hosts. */
public enum Ending {
  /** At the source: aborted or reverted, so the attempt did not take the VM away. */
  STAYED,
  /** At the source: it has run at its destination. */
  LEFT,
  /** At the destination: the attempt has left the VM here. */
  ARRIVED,
  /** At the destination: aborted or reverted, so the VM is not this host's. */
  TURNED_BACK
}
