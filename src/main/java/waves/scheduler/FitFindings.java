package waves.scheduler;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import waves.control.leader.impediments.Misfit;
import waves.control.proto.CpuAnswer;
import waves.scheduler.api.Cpus;

/** What a {@link FitCheck} has heard so far about some guests and the destinations of their way. */
final class FitFindings {
  /** Each need takes a few KiB, and a message holds 1 MiB. */
  private static final int MOST_A_QUESTION = 64;

  /** Needs that only agents of at least this format can read. */
  record Question(int format, List<String> terms) {}

  /**
   * One thing that guests need.
   *
   * @param sources by VM, its host
   * @param ownObjections by source that would not take its guests back, why
   */
  private record Need(
      CpuAnswer.Need told, Map<String, String> sources, SortedMap<String, String> ownObjections) {}

  private final Set<String> answering;
  private final Map<String, CpuAnswer> firstAnswers;
  private final Map<String, Need> needs = new TreeMap<>();
  private final Set<String> checked = new HashSet<>();
  private final Set<String> unanswered = new TreeSet<>();
  private final List<Misfit> misfits = new ArrayList<>();
  private final List<Cpus.OneWay> oneWay = new ArrayList<>();
  private final List<Cpus.Clash> clashes;

  /**
   * Takes what the hosts have said of their guests, and finds the misfits that the claims show.
   *
   * @param vms which guests of the sources are asked about
   * @param firstAnswers by host, its guests' needs and claims
   */
  FitFindings(
      List<String> sources,
      List<String> destinations,
      Predicate<String> vms,
      Map<String, CpuAnswer> firstAnswers,
      HostClaims claims,
      FitFacts facts) {
    this.firstAnswers = firstAnswers;
    answering = new TreeSet<>(destinations);
    for (String host : sources) {
      if (firstAnswers.get(host) instanceof CpuAnswer answer) {
        answer.getNeedsList().forEach(need -> takeNeed(host, need, vms, facts));
      } else {
        unanswered.add(host);
      }
    }
    needs.values().forEach(this::noteOwnObjections);
    Set<String> from = Set.copyOf(sources);
    Set<String> claimants = claims.claimants((vm, host) -> from.contains(host) && vms.test(vm));
    checked.addAll(claimants);
    misfits.addAll(claims.misfits(claimants, answering, facts.unsettled()::containsEntry));
    clashes = claims.clashes(claimants);
    if (!claimants.isEmpty()) {
      destinations.stream().filter(host -> !hasToldAllClaims(host)).forEach(unanswered::add);
    }
  }

  /** Agents of format 0 know no claims. */
  private boolean hasToldAllClaims(String host) {
    return firstAnswers.get(host) instanceof CpuAnswer answer
        && answer.getFormat() > 0
        && !answer.getIncomplete();
  }

  private void takeNeed(String host, CpuAnswer.Need told, Predicate<String> vms, FitFacts facts) {
    Iterable<String> shutOff =
        Iterables.filter(told.getShutOffVmsList(), vm -> facts.runsOn(vm, host));
    for (String vm : Iterables.concat(told.getVmsList(), shutOff)) {
      if (vms.test(vm)
          && (!told.hasIfCopiedFrom()
              || facts.copiedFrom().containsEntry(vm, told.getIfCopiedFrom()))
          && !(told.hasUnlessCopiedFrom()
              && facts.copiedFrom().containsEntry(vm, told.getUnlessCopiedFrom()))) {
        Need need =
            needs.computeIfAbsent(
                told.getCpu(), _ -> new Need(told, new TreeMap<>(), new TreeMap<>()));
        need.sources.put(vm, host);
        checked.add(vm);
        if (!told.getOwnObjection().isEmpty()) {
          need.ownObjections.put(host, told.getOwnObjection());
        }
      }
    }
  }

  private void noteOwnObjections(Need need) {
    if (!need.ownObjections.isEmpty()) {
      oneWay.add(
          new Cpus.OneWay(
              List.copyOf(
                  Maps.filterValues(need.sources, need.ownObjections::containsKey).keySet()),
              List.of(),
              List.copyOf(need.ownObjections.keySet()),
              need.ownObjections.firstEntry().getValue()));
    }
  }

  /** All that the destinations are to be asked. */
  List<Question> questions() {
    List<Question> questions = new ArrayList<>();
    needs.values().stream()
        .map(Need::told)
        .collect(
            Collectors.groupingBy(
                CpuAnswer.Need::getFormat,
                TreeMap::new,
                Collectors.mapping(CpuAnswer.Need::getCpu, Collectors.toList())))
        .forEach((format, terms) ->
            Lists.partition(terms, MOST_A_QUESTION)
                .forEach(some -> questions.add(new Question(format, some))));
    return questions;
  }

  /** A destination that has missed a question is asked no more, or each would wait for it. */
  List<String> whoCanAnswer(Question question) {
    return answering.stream()
        .filter(host ->
            firstAnswers.getOrDefault(host, CpuAnswer.getDefaultInstance()).getFormat()
                >= question.format)
        .toList();
  }

  void takeVerdicts(Question question, Map<String, CpuAnswer> answers) {
    List<String> asked = question.terms;
    Map<String, CpuAnswer> whole =
        Maps.filterValues(answers, answer -> answer.getObjectionsCount() == asked.size());
    for (String host : whoCanAnswer(question)) {
      if (!whole.containsKey(host)) {
        unanswered.add(host);
        answering.remove(host);
      }
    }
    for (int i = 0; i < asked.size(); i++) {
      SortedMap<String, String> objections = new TreeMap<>();
      for (var answer : whole.entrySet()) {
        if (!answer.getValue().getObjections(i).isEmpty()) {
          objections.put(answer.getKey(), answer.getValue().getObjections(i));
        }
      }
      if (!objections.isEmpty() && needs.get(asked.get(i)) instanceof Need need) {
        takeObjections(need, objections);
      }
    }
  }

  private void takeObjections(Need need, SortedMap<String, String> objections) {
    if (need.told.getOneWay()) {
      oneWay.add(
          new Cpus.OneWay(
              List.copyOf(need.sources.keySet()),
              List.copyOf(objections.keySet()),
              List.of(),
              objections.firstEntry().getValue()));
    } else {
      misfits.add(new Misfit(need.told.getWords(), need.sources, objections));
    }
  }

  List<Misfit> misfits() {
    return misfits;
  }

  /** The destinations that have answered every question that they were asked. */
  Set<String> answering() {
    return answering;
  }

  boolean isWhole() {
    return unanswered.isEmpty();
  }

  Cpus toCpus() {
    Map<String, List<Misfit>> byVm = new HashMap<>();
    for (Misfit misfit : misfits) {
      misfit
          .sources()
          .keySet()
          .forEach(vm -> byVm.computeIfAbsent(vm, _ -> new ArrayList<>()).add(misfit));
    }
    Set<String> homeless = Set.copyOf(Maps.filterValues(byVm, this::barAll).keySet());
    List<Cpus.Misfit> told = new ArrayList<>();
    for (Misfit misfit : misfits) {
      int otherHosts = Sets.difference(answering, misfit.objections().keySet()).size();
      misfit.sources().keySet().stream()
          .collect(
              Collectors.groupingBy(
                  vm -> homeless.contains(vm) ? 0 : otherHosts, TreeMap::new, Collectors.toList()))
          .forEach((others, vms) ->
              told.add(
                  new Cpus.Misfit(
                      vms,
                      List.copyOf(misfit.objections().keySet()),
                      misfit.objections().firstEntry().getValue(),
                      others)));
    }
    return new Cpus(checked.size(), told, List.copyOf(unanswered), clashes, List.copyOf(oneWay));
  }

  /** Whether one guest's misfits leave it no destination between them. */
  private boolean barAll(List<Misfit> own) {
    return answering.stream()
        .allMatch(host -> own.stream().anyMatch(misfit -> misfit.objections().containsKey(host)));
  }
}
