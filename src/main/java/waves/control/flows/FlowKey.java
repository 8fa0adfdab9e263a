package waves.control.flows;

import waves.control.proto.SampledFlow;
import waves.site.Addresses;

/** The addresses in a packet, as {@link Addresses} keys them. */
public record FlowKey(long fromMac, long fromIp, long toMac, long toIp) {
  static FlowKey of(SampledFlow flow) {
    return new FlowKey(flow.getFromMac(), flow.getFromIp(), flow.getToMac(), flow.getToIp());
  }

  /** What is left of it past a router. */
  FlowKey withoutMacs() {
    return new FlowKey(Addresses.NONE, fromIp, Addresses.NONE, toIp);
  }
}
