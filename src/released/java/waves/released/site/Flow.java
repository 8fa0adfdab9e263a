package waves.released.site;

/** Average traffic from one VM to another. Repeated pairs add up. */
public record Flow(String from, String to, double bytesPerS) {}
