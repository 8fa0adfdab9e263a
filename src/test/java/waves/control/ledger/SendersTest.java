package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Reply;

class SendersTest {
  private final LedgerFixture fixture = new LedgerFixture();

  @Test
  void aCommandThatCommitsAfterItsSendersRevocationDoesNothing() {
    long revokedMs =
        fixture.command(Command.newBuilder().setUser("ana").setRevoke("operator:ops")).getEpochMs();

    Reply reply = fixture.command(pause(revokedMs));

    assertThat(reply.getMessage()).contains("operator:ops is revoked");
    assertThat(fixture.ledger.settings().getPaused()).isFalse();
    assertThat(fixture.ledger.history().action("pause")).isNull();
    assertThat(fixture.command(pause(revokedMs + 1)).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }

  @Test
  void theLastOperatorCannotBeRevoked() {
    LedgerFixture.assertRefused(
        fixture.send("revoke: 'operator:ops'"), "only operator", "waves certs");

    fixture.give("user: 'ana' revoke: 'operator:ops'");
    LedgerFixture.assertRefused(
        fixture.send("user: 'ana' revoke: 'operator:ana'"), "only operator");

    fixture.give("user: 'bo' set_paused: true", "user: 'ana' revoke: 'operator:ana'");
  }

  @Test
  void theListOfRevocationsIsBoundedInBytesToo() {
    String wide = Character.toString(0x20000).repeat(250);
    for (int i = 1000; i < 3673; i++) {
      // The fixture's checks would copy the whole list several times for each of these.
      Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
      entry.getCommandBuilder().setRevoke("agent:" + i + wide);
      Ledger.Applied applied = fixture.ledger.apply(entry.build());
      assertThat(applied.faults()).isEmpty();
      assertThat(applied.reply()).extracting(Reply::getResult).isEqualTo(Reply.Result.ACCEPTED);
    }
    assertThat(fixture.command(Command.newBuilder().setRevoke("agent:3673" + wide)).getResult())
        .as("the last that fits")
        .isEqualTo(Reply.Result.ACCEPTED);
    assertThat(fixture.command(Command.newBuilder().setRevoke("agent:" + wide)).getMessage())
        .contains("too many are revoked");
  }

  @Test
  void aRepeatWithARenewedCertificateIsStillARepeat() {
    Reply first = fixture.command(pause(1));

    assertThat(fixture.command(pause(2))).isEqualTo(first);
  }

  private static Command.Builder pause(long issuedMs) {
    return Command.newBuilder().setId("pause").setSetPaused(true).setUserIssuedEpochMs(issuedMs);
  }
}
