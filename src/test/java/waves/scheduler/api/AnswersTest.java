package waves.scheduler.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Answers from a scheduler of a later release. */
class AnswersTest {
  private static final String NEW_STATE = "\"OF_A_LATER_RELEASE\"";

  @Test
  void aNewStateIsNeitherSafeNorDoneAndANewFieldIsSkipped() throws IOException {
    String rack = "{\"rack\": \"r\", \"state\": %s, \"colour\": 1}".formatted(NEW_STATE);
    assertThat(Answers.READER.readValue(rack, RackStatus.class).state())
        .isEqualTo(HostStatus.State.UNKNOWN);
    assertThat(Answers.READER.readValue(NEW_STATE, Verdict.Outcome.class))
        .isEqualTo(Verdict.Outcome.IN_DOUBT);
  }

  @Test
  void everyEnumThatTheClientReadsTakesANewValue() throws IOException {
    Set<Class<?>> types = new HashSet<>();
    for (var call : ApiClient.class.getMethods()) {
      collect(call.getGenericReturnType(), types);
    }
    collect(EventLine.class, types);
    List<Class<?>> enums = types.stream().filter(Class::isEnum).toList();
    assertThat(enums).contains(VmStatus.State.class, Verdict.Kind.class, EventLine.Kind.class);
    for (Class<?> type : enums) {
      assertThat(Answers.READER.readValue(NEW_STATE, type)).isInstanceOf(type);
    }
  }

  private static void collect(Type type, Set<Class<?>> found) {
    if (type instanceof ParameterizedType list) {
      Stream.of(list.getActualTypeArguments()).forEach(item -> collect(item, found));
    } else if (type instanceof Class<?> raw && found.add(raw) && raw.isRecord()) {
      Stream.of(raw.getRecordComponents()).forEach(part -> collect(part.getGenericType(), found));
    }
  }
}
