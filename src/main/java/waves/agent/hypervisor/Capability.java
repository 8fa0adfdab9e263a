package waves.agent.hypervisor;

/**
 * Something that only some hypervisors can do. A driver declares one by implementing its interface
 * beside {@link Hypervisor}, and the agent finds it by {@link Hypervisor#capability}.
 */
public interface Capability {}
