package waves.control.leader.leases;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.planner.graph.LinearProgram;
import waves.planner.links.PathFlows;
import waves.site.HallPair;

/**
 * Divides the links among the paths that cross them, so that the moves between each pair of halls
 * can have the rate that they want. It shifts as little rate from one path to another as that
 * takes, and a final copy's last of all.
 */
final class PathShares {
  private static final double FIXED_WORTH = 100;
  private static final double ROUTED_WORTH = 1.01;

  /** Of two paths, the one with fewer links leaves more to others. */
  private static final double LINK_COST = 0.0001;

  private PathShares() {}

  /** Sets the share of each path of the pairs that want these rates. */
  static void divide(Accounts accounts, Map<HallPair, Long> wanted) {
    List<PathAccount> paths = new ArrayList<>();
    wanted.keySet().forEach(halls -> paths.addAll(accounts.between(halls)));
    Set<LinkAccount> crossed = new HashSet<>();
    boolean shared = false;
    for (PathAccount path : paths) {
      path.shareBytesPerS = 0;
      for (LinkAccount link : path.links) {
        link.unsharedBytesPerS = link.routableBytesPerS();
        shared |= !crossed.add(link);
      }
    }
    if (shared) {
      meetWants(accounts, wanted);
    }
    paths.forEach(path -> give(path, Long.MAX_VALUE));
  }

  private static void meetWants(Accounts accounts, Map<HallPair, Long> wanted) {
    PathFlows flows = accounts.usable().newFlows();
    LinearProgram program = flows.program();
    List<PathAccount> byVariable = new ArrayList<>();
    wanted.forEach((halls, bytesPerS) -> {
      int all = program.atMost((double) bytesPerS);
      List<PathAccount> paths = accounts.between(halls);
      for (int i = 0; i < paths.size(); i++) {
        PathAccount path = paths.get(i);
        double[] worths = {FIXED_WORTH, ROUTED_WORTH, 1 - LINK_COST * path.links.size()};
        long[] most = {path.fixedBytesPerS, path.routedBytesPerS - path.fixedBytesPerS, bytesPerS};
        for (int part = 0; part < worths.length; part++) {
          // Most paths carry nothing yet, and the solver's work grows with each row and variable.
          if (most[part] > 0) {
            int variable = flows.add(halls, i, worths[part]);
            program.count(all, variable, 1);
            if (most[part] < bytesPerS) {
              program.count(program.atMost((double) most[part]), variable, 1);
            }
            byVariable.add(path);
          }
        }
      }
    });
    double[] values = program.maximize();
    for (int variable = 0; variable < values.length; variable++) {
      give(byVariable.get(variable), Math.round(values[variable]));
    }
  }

  private static void give(PathAccount path, long mostBytesPerS) {
    long bytesPerS = Math.min(mostBytesPerS, path.least(link -> link.unsharedBytesPerS));
    path.shareBytesPerS += bytesPerS;
    path.links.forEach(link -> link.unsharedBytesPerS -= bytesPerS);
  }
}
