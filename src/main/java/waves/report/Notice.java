package waves.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.report.Report.Tone;

/**
 * Something that needs a person.
 *
 * @param label its kind, in a word or two
 * @param subject whom it is about, or empty
 * @param fix the command that would end it, unless the text names one
 */
public record Notice(Tone tone, String label, String subject, String text, @Nullable String fix) {
  private static final int MOST_NAMED = 4;
  private static final int MOST_REASONS = 100;

  /** One VM's trouble. */
  public record Case(String vm, String reason, @Nullable String fix) {}

  /** One notice for each reason that keeps VMs in this state. */
  public static List<Notice> about(String state, List<VmRow> vms) {
    return about(
        state,
        vms.stream()
            .filter(vm -> vm.state().equals(state))
            .map(vm -> new Case(vm.vm(), vm.reason(), null)));
  }

  /** The same, with the command that would end each. */
  public static List<Notice> about(String state, Stream<Case> cases) {
    Map<Case, List<String>> byReason =
        cases.collect(
            groupingBy(
                one -> new Case("", one.reason(), one.fix()),
                LinkedHashMap::new,
                mapping(Case::vm, toList())));
    List<Notice> notices = new ArrayList<>();
    byReason.forEach((same, vms) -> {
      if (notices.size() < MOST_REASONS) {
        notices.add(new Notice(Tone.WARNING, state, names(vms), same.reason(), same.fix()));
      }
    });
    int unlisted = byReason.values().stream().skip(MOST_REASONS).mapToInt(List::size).sum();
    if (unlisted > 0) {
      notices.add(warning(state, unlisted + " more", "Search for \"" + state + "\" to see all."));
    }
    return notices;
  }

  public static Notice warning(String label, String subject, String text) {
    return new Notice(Tone.WARNING, label, subject, text, null);
  }

  /** The first few, and how many more. */
  public static String names(List<String> names) {
    return names(names, names.size());
  }

  /** The same, from a list that holds only the first of them. */
  public static String names(List<String> first, int count) {
    List<String> named = first.subList(0, Math.min(MOST_NAMED, first.size()));
    int more = count - named.size();
    return String.join(", ", named) + (more > 0 ? " and %,d more".formatted(more) : "");
  }
}
