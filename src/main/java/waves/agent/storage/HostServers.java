package waves.agent.storage;

import com.google.common.collect.SetMultimap;
import java.util.Set;

/**
 * The servers on the agent's own host, any of which may serve another host's guest.
 *
 * @param forwards by the endpoint of each server that has a client, the others that it depends on
 * @param traced the endpoints of all servers that have a client, whether or not they forward
 * @param acceptsDisks a disk server runs here, with or without clients
 * @param clients the addresses of the machines that are connected to any of the servers
 */
public record HostServers(
    SetMultimap<String, String> forwards,
    Set<String> traced,
    boolean acceptsDisks,
    Set<String> clients) {}
