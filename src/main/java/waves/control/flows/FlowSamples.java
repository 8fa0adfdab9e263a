package waves.control.flows;

/** Sampled packets of one flow, and the bytes of traffic that they stand for. */
public record FlowSamples(FlowKey key, long count, double bytes) {}
