package waves.control.leader.impediments;

import java.util.Map;
import java.util.SortedMap;

/**
 * One thing that some guests need, and that some destinations lack.
 *
 * @param need for people, as in "bridge br7"
 * @param sources by VM, the host on which it was found to need that
 * @param objections by destination, its own words
 */
public record Misfit(
    String need, Map<String, String> sources, SortedMap<String, String> objections) {}
