package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import waves.control.SchedulerEffects;
import waves.control.guests.AgentRevision;
import waves.control.guests.ImageUses;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.seeds.ImagePolls;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;
import waves.control.proto.AskedImage;
import waves.control.proto.DiskFolder;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.ImageAnswer;
import waves.control.proto.ImageQuestion;
import waves.control.proto.ImageUse;
import waves.control.proto.ImageUse.Verdict;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.control.proto.StorageUse;
import waves.control.proto.ToAgent;

/** The host a0 asks a new leader about an image that vm0 has left on a store. vm1 is on a1. */
final class ImagePollsTest implements SchedulerEffects {
  private static final String STORE = "old";
  private static final String UUID = "11111111-1111-1111-1111-111111111111";
  private static final String PATH = "/mnt/old/base";
  private static final ImageQuestion QUESTION =
      ImageQuestion.newBuilder()
          .setNumber(7)
          .setStore(STORE)
          .addImages(AskedImage.newBuilder().setName("base").setPath(PATH).setExceptVm("vm0"))
          .build();

  private final Ledger ledger =
      new Drill(Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.withUuid(UUID) : vm))
          .evacuate()
          .pass(0.5)
          .ledger();
  private final AgentRegistry registry =
      new AgentRegistry(
          1, ledger, new SubmittedEntries(1, _ -> {}, this, List::of), this, new HashSet<>(), 0);
  private final ImagePolls polls = new ImagePolls(ledger, registry, this);
  private final Map<String, ImageQuestion> asked = new TreeMap<>();
  private final List<ImageUse> answers = new ArrayList<>();
  private long seq;

  ImagePollsTest() {
    ledger.agents().stream()
        .map(AgentState::getHost)
        .forEach(host -> list(host, Listing.newBuilder()));
    list("a0", withStore());
    list("a1", withStore());
  }

  private static Listing.Builder withStore() {
    return Listing.newBuilder()
        .setAgentRevision(AgentRevision.CURRENT)
        .addDiskFolders(DiskFolder.newBuilder().setStore(STORE));
  }

  private static Guest.Builder guest(String store, String path) {
    OpenFile.Builder file = OpenFile.newBuilder().setStore(store).setKey(ImageUses.keyOf(path));
    return Guest.newBuilder().setVm("vm1").setStorage(StorageUse.newBuilder().addFiles(file));
  }

  private void list(String host, Listing.Builder listing) {
    registry.connected(host);
    long incarnation = ledger.agent(host).getIncarnation();
    registry.listed(
        host, listing.setIncarnation(incarnation).setSeq(++seq).setAnswered(true).build());
  }

  private void answer(String host, ImageUse use) {
    if (asked.remove(host) instanceof ImageQuestion question) {
      polls.answered(
          host, ImageAnswer.newBuilder().setNumber(question.getNumber()).addUses(use).build(), 1);
    }
  }

  /** The verdict once every host that was asked has found the image free. */
  private ImageUse verdict() {
    polls.asked("a0", QUESTION, 0);
    List.copyOf(asked.keySet()).forEach(host -> answer(host, ImageUses.FREE));
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  @Test
  void anImageIsFreeOnlyOnceEveryHostOfItsStoreHasSaidSo() {
    polls.asked("a0", QUESTION, 0);
    assertThat(asked).containsOnlyKeys("a0", "a1");
    answer("a0", ImageUses.FREE);
    assertThat(answers).isEmpty();
    answer("a1", ImageUses.FREE);
    assertThat(answers).containsExactly(ImageUses.FREE);
  }

  @Test
  void oneUserOutweighsAnyDoubt() {
    polls.asked("a0", QUESTION, 0);
    answer("a0", ImageUses.unknown("vm2 cannot be read"));
    answer("a1", ImageUses.used("vm1 uses it"));
    assertThat(answers).containsExactly(ImageUses.used("on a1, vm1 uses it"));
  }

  @Test
  void aQuestionThatComesDuringAPollWaitsForTheNext() {
    polls.asked("a0", QUESTION, 0);
    polls.asked("a1", QUESTION, 0);
    answer("a0", ImageUses.FREE);
    answer("a1", ImageUses.FREE);
    assertThat(answers).hasSize(1);
    assertThat(asked).containsOnlyKeys("a0", "a1");
  }

  @Test
  void aHostThatNeverAnswersLeavesItUnknown() {
    polls.asked("a0", QUESTION, 0);
    answer("a0", ImageUses.FREE);
    polls.tick(3600);
    assertThat(answers).map(ImageUse::getVerdict).containsExactly(Verdict.UNKNOWN);
  }

  @Test
  void soDoesASilentHostOfTheStore() {
    registry.disconnected("a1");
    assertThat(verdict().getReason()).contains("waves resolve --host-off a1");
  }

  @Test
  void aSilentHostThatHadNoSuchStoreDoesNot() {
    list("a1", Listing.newBuilder());
    registry.disconnected("a1");
    assertThat(verdict()).isEqualTo(ImageUses.FREE);
  }

  @Test
  void anOlderAgentWithAGuestLeavesItUnknown() {
    list("a1", withStore().clearAgentRevision().addGuests(guest(STORE, "/elsewhere/top")));
    assertThat(verdict().getReason()).contains("a1 is too old");
  }

  @Test
  void aHostThatWasNotToldOfTheStoreIsAskedToo() {
    list("a1", withStore().clearDiskFolders());
    polls.asked("a0", QUESTION, 0);
    assertThat(asked).containsOnlyKeys("a0", "a1");
  }

  @Test
  void aGuestThatOnlySharesTheNameOfTheVmThatHasLeftCounts() {
    list("a0", withStore().addShutOffGuests(Guest.newBuilder().setVm("vm0").setUuid(UUID)));
    list("a1", withStore().addShutOffGuests(Guest.newBuilder().setVm("vm0").setUuid("another")));
    polls.asked("a0", QUESTION, 0);
    assertThat(asked.values())
        .map(question -> question.getImages(0).getExceptVm())
        .containsExactly("vm0", "");
  }

  @Test
  void anOlderOneIsJudgedByThePathsThatItLists() {
    list("a1", Listing.newBuilder().addGuests(guest("", PATH)));
    assertThat(verdict()).isEqualTo(ImageUses.used("on a1, vm1 uses it"));
  }

  @Test
  void theSamePathInAnotherStoreIsAnotherImage() {
    list("a1", Listing.newBuilder().addGuests(guest("new", PATH)));
    assertThat(verdict()).isEqualTo(ImageUses.FREE);
  }

  @Override
  public void send(String host, ToAgent message) {
    if (message.hasImageQuestion()) {
      asked.put(host, message.getImageQuestion());
    }
    answers.addAll(message.getImageAnswer().getUsesList());
  }

  @Override
  public void submit(long term, Entry entry) {}

  @Override
  public void wakeAt(double atS) {}

  @Override
  public long epochMs() {
    return 0;
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {}

  @Override
  public void faulted(Throwable cause) {
    throw new AssertionError(cause);
  }
}
