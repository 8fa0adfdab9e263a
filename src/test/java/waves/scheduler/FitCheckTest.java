package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import waves.control.leader.impediments.Misfit;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.control.proto.ToAgent;
import waves.scheduler.api.Cpus;

class FitCheckTest {
  private static final String PORT = "TCP port 5911";

  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final FitCheck check = new FitCheck(this::play, loop, () -> 0);
  private final FitFacts facts =
      new FitFacts(new HashMap<>(), HashMultimap.create(), HashMultimap.create(), new HashMap<>());

  /** By host, its first answer. One that has none has a guest for each of 100 processors. */
  private final Map<String, CpuAnswer.Builder> told = new HashMap<>();

  private final List<String> askedOfOld = new ArrayList<>();
  private Runnable meanwhile = () -> {};

  @AfterEach
  void stopLoop() {
    loop.close();
  }

  @Test
  void namesTheGuestsThatSomeDestinationsCannotRunThoughTheyNeedManyQuestions() {
    Cpus found =
        check(List.of("a", "b"), List.of("new", "old", "garbled"), Set.of("a-98"), Map.of())
            .out()
            .toCpus();
    var misfit = new Cpus.Misfit(List.of("a-99", "b-99"), List.of("old"), "no AVX", 1);
    assertThat(found)
        .isEqualTo(new Cpus(199, List.of(misfit), List.of("garbled"), List.of(), List.of()));
  }

  @Test
  void theHallThatIsBeingEmptiedIsAskedAboutGuestsThatAreAskedBack() {
    FitCheck.Ways found = check(List.of("old"), List.of("a", "b"), Set.of(), Map.of("a-99", "a"));
    assertThat(found.misfits()).extracting(Misfit::sources).containsExactly(Map.of("a-99", "a"));
    assertThat(found.destinationsOf("a-99")).containsExactly("old");
    assertThat(found.destinationsOf("old-99")).containsExactly("a", "b");
  }

  @Test
  void guestsOfEitherHallThatClaimOneThingAreRivals() {
    claim("a", "web", PORT);
    claim("a", "db", "TCP port 5912");
    claim("b", "resident", PORT);
    claim("a", "web", "host 1").setShared(true);
    claim("a", "db", "host 1").setShared(true);
    FitCheck.Ways found = check("b");
    assertThat(found.exclusives().claims())
        .isEqualTo(Map.of("web", List.of(PORT), "resident", List.of(PORT)));
    assertThat(found.out().toCpus().clashes())
        .containsExactly(new Cpus.Clash(PORT, List.of("resident", "web")));
    assertThat(found.misfits()).isEmpty();
    assertThat(found.isSettled()).isFalse();
  }

  @Test
  void whatNoVmHasTakenBarsItsHostUnlessItIsTheGuestsOwn() {
    claim("a", "web", "domain web").setUuid("1");
    for (String host : List.of("namesake", "leftover")) {
      host(host)
          .addHeldBuilder()
          .setKey("domain web")
          .setObjection("it has one")
          .setVm("web")
          .setUuid(host.equals("leftover") ? "1" : "2");
    }
    host("strayed").addClaims(Claim.newBuilder().setVm("web").setKey("domain web"));
    assertThat(check("namesake", "leftover", "strayed").out().toCpus().misfits())
        .containsExactly(
            new Cpus.Misfit(List.of("web"), List.of("namesake", "strayed"), "it has one", 1));
  }

  @Test
  void aGuestThatEachDestinationRefusesForAnotherReasonIsNotSaidToGoElsewhere() {
    claim("a", "web", PORT);
    host("a").addNeedsBuilder().setCpu("cpu-99").addVms("web").addVms("db");
    host("b").addHeldBuilder().setKey(PORT).setObjection("it listens");
    assertThat(check("b", "old").out().toCpus().misfits())
        .containsExactly(
            new Cpus.Misfit(List.of("web"), List.of("b"), "it listens", 0),
            new Cpus.Misfit(List.of("web"), List.of("old"), "no AVX", 0),
            new Cpus.Misfit(List.of("db"), List.of("old"), "no AVX", 1));
  }

  @Test
  void aMoveThatBeginsDuringTheCheckIsNotInItsOwnWay() {
    claim("a", "web", PORT);
    host("b").addHeldBuilder().setKey(PORT).setObjection("it listens");
    assertThat(check("b").misfits()).hasSize(1);
    meanwhile = () -> facts.unsettled().put("web", "b");
    assertThat(check("b").misfits()).isEmpty();
  }

  @Test
  void anAgentOfAnEarlierReleaseIsAskedOnlyWhatItCanReadAndIsNamed() {
    claim("a", "web", PORT);
    host("a").addNeedsBuilder().setCpu("cpu-1").addVms("web");
    host("a").addNeedsBuilder().setCpu("rom").addVms("web").setFormat(1);
    host("old").clearFormat();
    FitCheck.Ways found = check("old");
    assertThat(askedOfOld).containsExactly("cpu-1");
    assertThat(found.destinationsOf("web")).containsExactly("old");
    assertThat(found.out().toCpus().unanswered()).containsExactly("old");
  }

  @Test
  void aGuestThatCouldNotComeBackIsNamedAndStillGoes() {
    host("a").addNeedsBuilder().setCpu("cpu-99").addVms("web").setOneWay(true);
    host("a").addNeedsBuilder().setCpu("rom").addVms("db").setOwnObjection("upgraded since");
    FitCheck.Ways found = check("old");
    assertThat(found.misfits()).isEmpty();
    assertThat(found.out().toCpus().oneWay())
        .containsExactly(
            new Cpus.OneWay(List.of("db"), List.of(), List.of("a"), "upgraded since"),
            new Cpus.OneWay(List.of("web"), List.of("old"), List.of(), "no AVX"));
  }

  @Test
  void aNeedOfADiskCountsOnlyIfThatDiskIsCopied() {
    host("a").addNeedsBuilder().setCpu("cpu-99").addVms("web").addVms("db").setIfCopiedFrom("nfs");
    facts.copiedFrom().put("db", "nfs");
    assertThat(check("old").misfits())
        .extracting(Misfit::sources)
        .containsExactly(Map.of("db", "a"));
  }

  @Test
  void aNeedOfABaseCountsOnlyIfItsOverlayStays() {
    host("a")
        .addNeedsBuilder()
        .setCpu("cpu-99")
        .addVms("web")
        .addVms("db")
        .setUnlessCopiedFrom("nfs");
    facts.copiedFrom().put("db", "nfs");
    assertThat(check("old").misfits())
        .extracting(Misfit::sources)
        .containsExactly(Map.of("web", "a"));
  }

  @Test
  void whatALeftoverDefinitionNeedsIsNotHeldAgainstItsVm() {
    host("a").addNeedsBuilder().setCpu("cpu-99").addShutOffVms("off").addShutOffVms("moved");
    facts.hosts().putAll(Map.of("off", "a", "moved", "b"));
    assertThat(check("old").misfits())
        .extracting(Misfit::sources)
        .containsExactly(Map.of("off", "a"));
  }

  @Test
  void pinnedCpusAreReadFromTheListings() {
    claim("a", "web", PORT);
    Guest.Builder web =
        Guest.newBuilder().setVm("web").putDedicated("cpus", 4).putDedicated("mib", 9);
    facts.listings().put("a", Listing.newBuilder().addGuests(web).build());
    facts
        .listings()
        .put("b", Listing.newBuilder().putDedicated("cpus", 6).putDedicated("mib", 99).build());
    FitCheck.Ways found = check("b");
    assertThat(found.exclusives().taken()).isEqualTo(Map.of("web", "cpus=4"));
    assertThat(found.exclusives().offered()).isEqualTo(Map.of("b", "cpus=6"));
  }

  private CpuAnswer.Builder host(String host) {
    return told.computeIfAbsent(host, _ -> CpuAnswer.newBuilder().setFormat(1));
  }

  @CanIgnoreReturnValue
  private Claim.Builder claim(String host, String vm, String thing) {
    facts.hosts().put(vm, host);
    return host(host).addClaimsBuilder().setVm(vm).setKey(thing).setWords(thing);
  }

  private FitCheck.Ways check(String... destinations) {
    return check(List.of("a"), List.of(destinations), Set.of(), Map.of());
  }

  private FitCheck.Ways check(
      List<String> from, List<String> to, Set<String> leftOut, Map<String, String> back) {
    List<String> theirHosts = back.isEmpty() ? List.of() : from;
    return CompletableFuture.supplyAsync(
            () -> check.checkBothWays(from, to, leftOut, back, theirHosts, facts, meanwhile), loop)
        .thenCompose(started -> started)
        .join();
  }

  /** The host "old" lacks the last processor. */
  private void play(String host, ToAgent message) {
    CpuQuestion question = message.getCpuQuestion();
    CpuAnswer.Builder answer = CpuAnswer.newBuilder().setId(question.getId());
    if (question.getCpusCount() == 0 && told.get(host) instanceof CpuAnswer.Builder own) {
      answer.mergeFrom(own.build());
    } else if (question.getCpusCount() == 0) {
      IntStream.range(0, 100)
          .forEach(i -> answer.addNeedsBuilder().setCpu("cpu-" + i).addVms(host + "-" + i));
    } else if (!host.equals("garbled")) {
      for (String cpu : question.getCpusList()) {
        answer.addObjections(host.equals("old") && cpu.equals("cpu-99") ? "no AVX" : "");
      }
      askedOfOld.addAll(host.equals("old") ? question.getCpusList() : List.of());
    }
    loop.execute(() -> check.answered(host, answer.build()));
  }
}
