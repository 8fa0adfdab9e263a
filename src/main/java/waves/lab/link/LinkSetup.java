package waves.lab.link;

import waves.lab.relay.Wiring;
import waves.net.Address;

/**
 * All that a link's process is told at its start.
 *
 * @param http where it serves its counters and takes {@link LinkNews}
 */
public record LinkSetup(
    String link, String witness, double scale, Address http, Wiring wiring, String credentials) {}
