package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.site.BadInput;
import waves.world.generate.Generator;

class JsonBatchesTest {
  private static Command read(String json) throws IOException {
    return Command.parseFrom(JsonCommand.toProtobuf(json.getBytes(UTF_8)));
  }

  private static void assertReadsBack(Command command) throws IOException {
    assertThat(read(JsonFormat.printer().print(command))).isEqualTo(command);
    assertThat(read(JsonFormat.printer().omittingInsignificantWhitespace().print(command)))
        .isEqualTo(command);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 999, 1_000, 1_001, 2_000, 2_001})
  void listsOfAnyLengthKeepTheirElementsAndOrder(int length) throws IOException {
    Command.Builder command = Command.newBuilder().setId("büro");
    var cancel = command.getCancelBuilder();
    IntStream.range(0, length).forEach(n -> cancel.addVms("é, \"" + n + "],").addGroups("g" + n));

    assertReadsBack(command.build());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3_000})
  void anInventoryIsReadWhole(int vms) throws IOException {
    Command.Builder command = Command.newBuilder().setId("files");
    command
        .getEvacuateBuilder()
        .setInventory(Inventories.encode(Generator.hall(vms, 1).site()))
        .setAnyway(true);

    assertReadsBack(command.build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'survey': {'flow_from': [LONG], 'flowFrom': [LONG]}}",
        "{'survey': {'flow_from': [LONG]}, 'cancel': {'everything': true}}",
        "{'survey': {'flow_from': [null, LONG]}}",
        "{'survey': {'flows': [LONG]}}",
        "{'survey': {'flow_from': [LONG",
        "[LONG]"
      })
  void aLongListHidesNoMistake(String text) {
    String json = text.replace('\'', '"').replace("LONG", "1, ".repeat(2_999) + "1");

    assertThatThrownBy(() -> read(json)).isInstanceOf(BadInput.class);
  }
}
