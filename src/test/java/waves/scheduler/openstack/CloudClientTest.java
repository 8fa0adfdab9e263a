package waves.scheduler.openstack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloudClientTest {
  @TempDir Path folder;
  @AutoClose final MockCloud mock = new MockCloud();

  CloudClientTest() throws IOException {}

  private CloudClient client(String yaml) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("clouds.yaml"),
            yaml.replace("URL_", mock.url()).replace("SECRET", MockCloud.PASSWORD));
    return new CloudClient(new CloudsFile("lab", file, null, Map.of()));
  }

  @Test
  void joinsAProfileAndSecureYamlAndChoosesItsEndpoints() throws IOException {
    Files.writeString(
        folder.resolve("secure.yml"),
        "clouds: {lab: {auth: {password: " + MockCloud.PASSWORD + "}}}");
    Files.writeString(
        folder.resolve("clouds-public.yaml"), "public-clouds: {ours: {interface: internal}}");
    client(
            """
            common: &common {auth_url: 'URL_/v3/', user-domain-name: Staff}
            clouds:
              lab:
                profile: ours
                regions: [two]
                auth:
                  <<: *common
                  username: 007
                  project_name: no
            """)
        .list("/os-aggregates", "aggregates");

    assertThat(mock.logins)
        .containsExactly(
            MockCloud.json(
                """
                {'auth':{'identity':{'methods':['password'],
                 'password':{'user':{'name':'007','domain':{'name':'Staff'},'password':'%s'}}},
                 'scope':{'project':{'name':'no','domain':{'id':'default'}}}}}\
                """,
                MockCloud.PASSWORD));
  }

  @Test
  void anApplicationCredentialHasNoScope() throws IOException {
    client(
            """
            clouds:
              lab:
                auth_type: v3applicationcredential
                region_name: one
                auth: {auth_url: 'URL_', application_credential_id: i, application_credential_secret: SECRET}
            """)
        .list("/os-aggregates", "aggregates");

    assertThat(mock.logins)
        .containsExactly(
            MockCloud.json(
                """
                {'auth':{'identity':{'methods':['application_credential'],
                 'application_credential':{'id':'i','secret':'%s'}}}}\
                """,
                MockCloud.PASSWORD));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          clouds: {lab: {auth: {password: *SECRET}}}                                             | clouds.yaml:1: is not YAML
          clouds: {other: {}}                                                                    | only [other]
          SECRET                                                                                 | has no cloud
          clouds: {lab: {auth: {auth_url: 'http://u:SECRET@127.0.0.1'}}}                         | auth_url must be
          clouds: {lab: {auth_type: token, auth: {auth_url: 'URL_', token: SECRET}}}             | auth_type must be
          clouds: {lab: {auth: {auth_url: 'URL_', user_id: u, password: SECRET}}}                | lacks project_name
          clouds: {lab: {auth: {auth_url: 'URL_', user_id: u, password: SECRET, project_id: p}}} | one of [one, two]
          """)
  void saysWhatIsWrongAndQuotesNoSecret(String yaml, String words) {
    assertThatThrownBy(() -> client(yaml).isAdmin())
        .hasMessageContaining(words)
        .satisfies(e ->
            assertThat(Throwables.getStackTraceAsString(e)).doesNotContain(MockCloud.PASSWORD));
  }

  @Test
  void aRefusedPasswordIsNotTriedAgainButANewOneIs() throws IOException {
    String yaml =
        "clouds: {lab: {region_name: one, auth: {auth_url: 'URL_', user_id: u, password: SECRET,"
            + " project_id: p}}}";
    CloudClient client = client(yaml.replace("SECRET", "outdated"));

    assertThatThrownBy(client::isAdmin)
        .hasMessageContaining("refuses")
        .hasMessageNotContaining("outdated");
    assertThatThrownBy(client::isAdmin).hasMessageContaining("refuses");
    assertThat(mock.logins).hasSize(1);
    client(yaml);
    assertThat(client.isAdmin()).isTrue();
  }

  @Test
  void replacesATokenThatHasExpiredAndNeverQuotesIt() throws IOException {
    CloudClient client = mock.client(folder);
    client.list("/os-aggregates", "aggregates");
    mock.token = "token-2";

    assertThat(client.list("/os-services", "services")).hasSize(3);
    assertThatThrownBy(() -> client.get(NOVA, "/nothing"))
        .hasMessageContaining("501")
        .hasMessageNotContaining(mock.token);
    assertThat(mock.logins).hasSize(2);
  }
}
