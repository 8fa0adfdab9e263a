package waves.control.flows;

/**
 * How far the samples can be relied on.
 *
 * @param seenShare of the traffic between VMs that passes a sampling switch, what is in flows that
 *     have been sampled. The rest is put at the share of flows with one sample (Good and Turing).
 * @param preciseShare of the traffic seen, what is in flows whose rate has a standard error under
 *     6%
 * @param foreignShare of all sampled traffic, what has an end whose address no VM is known to have
 * @param ambiguousShare of all sampled traffic, what has an end that could be any of several VMs
 */
public record SampleQuality(
    double seenShare, double preciseShare, double foreignShare, double ambiguousShare) {}
