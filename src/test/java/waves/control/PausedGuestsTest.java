package waves.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.guests.PausedGuests;
import waves.control.proto.AttemptReport;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

class PausedGuestsTest {
  @Test
  void onlyAGuestThatItsOwnerPausedAndThatTheLogHasNowhereElseCountsAsRunning() {
    Guest.Builder paused = Guest.newBuilder().setState(GuestState.PAUSED);
    Listing listing =
        Listing.newBuilder()
            .addGuests(paused.setVm("left by a move"))
            .addGuests(paused.setVm("here").setPausedByOwner(true))
            .addGuests(paused.setVm("elsewhere"))
            .build();
    assertThat(PausedGuests.asInService(listing, "elsewhere"::equals).getGuestsList())
        .extracting(Guest::getState)
        .containsExactly(GuestState.PAUSED, GuestState.RUNNING, GuestState.PAUSED);
  }

  @Test
  void anOlderAgentsRefusalIsHeldAgainstTheGuestAndNotItsHost() {
    AttemptReport refusal =
        AttemptReport.newBuilder()
            .setFailure(
                "Unrecognized field \"paused\" (class waves.agent.libvirt.DomainDescription)")
            .build();
    assertThat(PausedGuests.explained(refusal).getRefusedGuest()).isTrue();
    assertThat(PausedGuests.explained(refusal).getFailure()).endsWith("upgrade that agent");
    AttemptReport other = refusal.toBuilder().setFailure("no space left").build();
    assertThat(PausedGuests.explained(other)).isEqualTo(other);
  }
}
