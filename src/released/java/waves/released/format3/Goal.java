package waves.released.format3;

/**
 * Where a VM is due.
 *
 * @param home the host that it gets if that is in this hall and can take it: the one that it left
 * @param priority higher goes sooner; 0 unless the operator moved it first
 */
record Goal(String hall, String home, int priority) {}
