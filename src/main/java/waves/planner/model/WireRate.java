package waves.planner.model;

/** Bytes on the wire a second: a lease, a link's room, a host's port or a rack's uplink. */
public record WireRate(double bytesPerS) {}
