package waves.control.flows;

/** The sender and the receiver of a flow. */
record VmPair(String from, String to) {}
