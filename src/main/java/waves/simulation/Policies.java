package waves.simulation;

import waves.planner.dispatch.WaveDispatcher;

/** The product's policy, and the baselines that it is measured against. */
public final class Policies {
  private Policies() {}

  public static Parts waves(Order order) {
    return cluster -> new WaveDispatcher(cluster, order::rearrange);
  }

  /** It commits each VM alone, so its site must allow staging. */
  public static Parts fixed(int concurrency, Order order) {
    return cluster -> new FixedDispatcher(cluster, concurrency, order);
  }
}
