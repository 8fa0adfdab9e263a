package waves.scheduler.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import waves.site.Json;

/**
 * Reads what a scheduler answers, though it may be of a later release. An unknown field is skipped.
 * An unknown state is read as its enum's default, which never says that anything is safe or done.
 */
final class Answers {
  static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .with(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);

  private Answers() {}
}
