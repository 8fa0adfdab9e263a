package waves.simulation;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.world.Script;

/**
 * A row of {@code commands.csv}, as the command line reads it.
 *
 * @param backAfterS for a drain, how long its program takes on each empty host, if it has one
 */
public record ScriptedCommand(Script.Line line, Command command, @Nullable Double backAfterS) {}
