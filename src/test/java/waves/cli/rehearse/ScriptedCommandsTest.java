package waves.cli.rehearse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;
import waves.world.Script;
import waves.world.generate.Generator;

class ScriptedCommandsTest {
  private static List<ScriptedCommand> parse(String... lines) throws IOException {
    List<Script.Line> rows = Stream.of(lines).map(text -> new Script.Line(1, text)).toList();
    return ScriptedCommands.of(Generator.small(1).withScript(new Script(List.of(), rows)));
  }

  @Test
  void aRowIsReadAsTheCommandLineReadsIt() throws IOException {
    List<ScriptedCommand> commands =
        parse("drain --rack r1,r2 --at-once 2 --back-after 5m", "cordon b-1");
    assertThat(commands.getFirst().command().getDrain().getRacksList()).containsExactly("r1", "r2");
    assertThat(commands).extracting(ScriptedCommand::backAfterS).containsExactly(300.0, null);
    assertThat(commands.getLast().command().getCordon().getHost()).isEqualTo("b-1");
  }

  @Test
  void everyBadRowIsNamed() {
    assertThatThrownBy(() ->
            parse(
                "",
                "status",
                "pause --back-after 1s",
                "drain --host a --back-after soon",
                "cordon"))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll(
            "\"status\": the command must be", "Unknown option", "soon", "HOST");
  }
}
