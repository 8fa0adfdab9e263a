package waves.planner.model;

/** Bytes of a guest's memory a second: what it writes, or how fast it is copied. */
public record MemoryRate(double bytesPerS) {}
