package waves.cli.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Status;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;

class SurveyCommandTest {
  @Test
  void aSourceToWhichNoGuestCouldReturnIsNamed() throws IOException {
    Site site = SiteReader.read(Path.of("examples/demo"));
    var source =
        read(
            "{'host':'a-1','hall':'%s','connected':true,'guests':1,'unreachable_links':['south']}"
                .formatted(site.evacuation().from()),
            HostStatus.class);
    var allWell =
        new SurveyCommand.Known(
            read("{'hosts':{'strays':[],'unlisted':[],'failing':[]}}", Status.class),
            List.of(),
            read("{'links':[],'guests':[],'served_afterwards':[]}", Measurements.class));
    assertThat(SurveyCommand.problems(site, List.of(source), allWell))
        .singleElement()
        .asString()
        .endsWith("a-1 [south]");
  }

  private static <T> T read(String json, Class<T> type) throws IOException {
    return Json.MAPPER.readValue(json.replace('\'', '"'), type);
  }
}
