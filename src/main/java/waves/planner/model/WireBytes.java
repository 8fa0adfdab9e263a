package waves.planner.model;

/** An amount on a link, with all its headers. Budgets are reckoned in these. */
public record WireBytes(double bytes) {}
