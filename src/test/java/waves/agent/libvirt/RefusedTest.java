package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusedTest {
  @Test
  void onlyTheRefusalOfALocalDiskNamesTheDiskFolder() {
    assertThat(unsafe("Migration without shared storage is unsafe"))
        .hasMessageContaining("waves join --disks");
    assertThat(unsafe("Migration may lead to data corruption if disks use cache other than none"))
        .hasMessageEndingWith("other than none\"");
  }

  private static Refused unsafe(String words) {
    return new Refused(Refused.UNSAFE_MIGRATION, words);
  }
}
