package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchemasTest {
  @Test
  void aMapIsAnObjectOfItsValues() {
    JsonNode schema = new Schemas().of(new TypeReference<List<Map<String, Double>>>() {}.getType());

    assertThat(schema.at("/items/type").asText()).isEqualTo("object");
    assertThat(schema.at("/items/additionalProperties/type").asText()).isEqualTo("number");
  }
}
