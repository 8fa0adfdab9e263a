package waves.control.ledger;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import waves.control.ledger.history.Details;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Command;
import waves.control.proto.DeclaredTable;
import waves.control.proto.FilesOrigin;
import waves.control.proto.RuleEdit;
import waves.control.proto.SiteCopy;
import waves.control.proto.TableName;
import waves.site.Problems;
import waves.site.SiteChange;

/**
 * Remembers who changed which rules of the files, so that an older copy of the site cannot put a
 * rule back unawares. See journal/two-operators.md.
 */
final class RuleEdits {
  private static final int MOST_EDITS = 100;
  private static final int MOST_COPIES = 200;

  /** An old copy undoes the whole of an edit, so a part of a large one is enough to notice that. */
  private static final int MOST_RULES_OF_AN_EDIT = 200;

  private static final int MOST_RULES_NAMED = 5;

  private final RowTable<Long, RuleEdit> edits;
  private final RowTable<String, SiteCopy> copies;

  RuleEdits(Tables tables) {
    edits =
        tables.logged(
            TableName.RULE_EDITS,
            new LinkedHashMap<>(),
            RowCodec.LONG,
            RowCodec.of(RuleEdit.parser()));
    copies =
        tables.logged(
            TableName.SITE_COPIES,
            new LinkedHashMap<>(),
            RowCodec.STRING,
            RowCodec.of(SiteCopy.parser()));
  }

  /** Refuses files that give a rule back the value that an edit unknown to them has replaced. */
  void requireAware(Command command, Difference files) throws Refusal {
    List<SiteChange> rules = files.changes().get().rules();
    if (rules.isEmpty() || command.getOrigin().getOverwrite()) {
      return;
    }
    ListMultimap<RuleEdit.Replaced, SiteCopy> unseen =
        MultimapBuilder.hashKeys().arrayListValues().build();
    for (RuleEdit edit : edits.values()) {
      if (!knowsOf(command, edit.getBy())) {
        edit.getReplacedList().forEach(replaced -> unseen.put(replaced, edit.getBy()));
      }
    }
    List<SiteChange> undone =
        rules.stream()
            // To give `evacuate` with files is to ask for their evacuation.
            .filter(rule -> !(command.hasEvacuate() && rule.field().equals(SiteChange.EVACUATE)))
            .filter(rule -> unseen.containsKey(value(rule, rule.after())))
            .toList();
    if (undone.isEmpty()) {
      return;
    }
    SiteCopy by = unseen.get(value(undone.getFirst(), undone.getFirst().after())).getLast();
    List<String> named = undone.stream().limit(MOST_RULES_NAMED).map(SiteChange::words).toList();
    throw new Refusal(
        "these files would undo what %s changed at %s%s (%s%s); export the rules in force with `waves survey --write-site NEW_FOLDER` and repeat your edits there, or add --overwrite to undo it on purpose"
            .formatted(
                Problems.quote(by.getUser()),
                Details.time(by.getEpochMs()),
                by.getCopy().isEmpty() ? "" : " from " + by.getCopy(),
                String.join("; ", named),
                undone.size() > named.size() ? "; and more" : ""));
  }

  /**
   * Files know of an edit if they were exported after it, or if their copy has been taken since.
   * Files that were never exported have no date, and are trusted to know of their own user's edits.
   */
  private boolean knowsOf(Command command, SiteCopy editor) {
    FilesOrigin origin = command.getOrigin();
    return origin.getExportedEpochMs() >= editor.getEpochMs()
        || (origin.getExportedEpochMs() == 0 && command.getUser().equals(editor.getUser()))
        || (copies.find(key(command.getUser(), origin.getCopy())) instanceof SiteCopy taken
            && taken.getEpochMs() >= editor.getEpochMs());
  }

  /** Notes that the ledger has taken the command's files. */
  void note(Command command, Difference files, long epochMs) {
    SiteCopy by =
        SiteCopy.newBuilder()
            .setUser(command.getUser())
            .setCopy(command.getOrigin().getCopy())
            .setEpochMs(epochMs)
            .build();
    add(by);
    RuleEdit.Builder edit = RuleEdit.newBuilder().setFilesNumber(files.next().number()).setBy(by);
    files.changes().get().rules().stream()
        .limit(MOST_RULES_OF_AN_EDIT)
        .forEach(rule -> edit.addReplaced(value(rule, rule.before())));
    if (edit.getReplacedCount() > 0) {
      add(edit.build());
    }
  }

  private static RuleEdit.Replaced value(SiteChange rule, String value) {
    return RuleEdit.Replaced.newBuilder()
        .setSubject(rule.subject())
        .setField(rule.field())
        .setBefore(value)
        .build();
  }

  private void add(RuleEdit edit) {
    edits.putLast(edit.getFilesNumber(), edit, MOST_EDITS);
  }

  private void add(SiteCopy copy) {
    copies.putLast(key(copy.getUser(), copy.getCopy()), copy, MOST_COPIES);
  }

  private static String key(String user, String copy) {
    return user + "\n" + copy;
  }

  void save(DeclaredTable.Builder out) {
    out.addAllRuleEdits(edits.values()).addAllSiteCopies(copies.values());
  }

  void restore(DeclaredTable in) {
    in.getRuleEditsList().forEach(this::add);
    in.getSiteCopiesList().forEach(this::add);
  }
}
