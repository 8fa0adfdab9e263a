package waves.agent.hypervisor;

/**
 * A guest's network card that is plugged into its host's network. A card with user-mode networking,
 * or with nothing behind it, is not one: no missing VLAN can cut it off.
 *
 * @param mac in lower case, with colons
 * @param device the host's tap for it, or the bridge that it is on, or empty if that is not known
 */
public record NetworkCard(String mac, String device) {}
