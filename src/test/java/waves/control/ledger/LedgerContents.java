package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmTable;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;

/**
 * Everything in a ledger on which two replicas must agree: its rows, its derived states and its
 * indexes. It is found by reflection, so that a new field is compared without anybody adding it.
 *
 * @param parts a copy of each field's contents
 */
public record LedgerContents(Map<Field, Object> parts) {
  /** A larger table, as of events, is compared by the sum of its rows' hashes, which is quicker. */
  private static final int MOST_COPIED_ROWS = 64;

  private static final Set<Class<?>> OWNERS = new HashSet<>();

  /** The fields of the ledger and of all the classes that it is made of. */
  static final List<Field> FIELDS = fields(Ledger.class, OWNERS);

  public static LedgerContents of(Ledger ledger) {
    Map<Class<?>, Object> owners = new HashMap<>(Map.of(Ledger.class, ledger));
    Map<Field, Object> parts = new LinkedHashMap<>();
    for (Field field : FIELDS) {
      Object value = read(field, requireNonNull(owners.get(field.getDeclaringClass())));
      if (OWNERS.contains(field.getType())) {
        owners.put(field.getType(), value);
      } else if (!(field.getAnnotation(NotLogged.class) instanceof NotLogged mark
          && mark.value() == NotLogged.Reason.LOCAL)) {
        parts.put(field, copy(value));
      }
    }
    return new LedgerContents(parts);
  }

  /** The draft's contents, or null while it is ahead of the committed ledger. */
  public static @Nullable LedgerContents ofDraft(LedgerReplica replica) {
    return replica.isDraftAhead() ? null : of(replica.draft());
  }

  /** Throws, and names the first part that differs, unless the two are equal. */
  public void requireSameAs(LedgerContents expected, Supplier<String> where) {
    parts.forEach((field, own) -> {
      Object other = expected.parts.get(field);
      if (!own.equals(other)) {
        Object detail =
            own instanceof Map<?, ?> found && other instanceof Map<?, ?> wanted
                ? Maps.difference(found, wanted)
                : own + " instead of " + other;
        throw new IllegalStateException(
            "%s: %s differs: %s".formatted(where.get(), nameOf(field), detail));
      }
    });
  }

  static String nameOf(Field field) {
    return field.getDeclaringClass().getSimpleName() + "." + field.getName();
  }

  /** Whether the class holds some of the ledger's state, and is no row or container itself. */
  static boolean isPartOfLedger(Class<?> type) {
    return type.getPackageName().startsWith(Ledger.class.getPackageName())
        && !type.getPackageName().equals(RowTable.class.getPackageName())
        && !type.isRecord()
        && !List.of(VmTable.class, SiteIndex.class, DiskRules.class).contains(type);
  }

  private static List<Field> fields(Class<?> type, Set<Class<?>> seen) {
    List<Field> found = new ArrayList<>();
    if (seen.add(type)) {
      for (Field field : type.getDeclaredFields()) {
        boolean isPlumbing =
            field.getType() == Tables.class
                || field.getType().isAnnotationPresent(FunctionalInterface.class);
        if (!Modifier.isStatic(field.getModifiers()) && !isPlumbing) {
          field.setAccessible(true);
          found.add(field);
          found.addAll(isPartOfLedger(field.getType()) ? fields(field.getType(), seen) : List.of());
        }
      }
    }
    return found;
  }

  private static Object read(Field field, Object owner) {
    try {
      return requireNonNullElse(field.get(owner), "");
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** An index may keep a key whose rows have all gone, so such keys are left out. */
  private static Object copy(Object value) {
    return switch (value) {
      case Cell<?> cell -> copy(cell.get());
      case RowTable<?, ?> table when table.size() > MOST_COPIED_ROWS ->
          List.of(table.asMap().hashCode(), table.keepsOrder() ? List.copyOf(table.keys()) : "");
      case RowTable<?, ?> table ->
          table.keepsOrder()
              ? List.of(List.copyOf(table.keys()), List.copyOf(table.values()))
              : new HashMap<>(table.asMap());
      case SiteIndex files -> List.of(files.number(), files.site());
      case Multimap<?, ?> multimap -> copy(multimap.asMap());
      case Multiset<?> counts -> HashMultiset.create(counts);
      case Map<?, ?> map -> {
        Map<Object, Object> kept = new HashMap<>();
        map.forEach((key, item) -> kept.put(key, copy(item)));
        kept.values().removeAll(List.of(Map.of(), 0L));
        yield kept;
      }
      case Set<?> set -> new HashSet<>(set);
      case Collection<?> list -> new ArrayList<>(list);
      default -> value;
    };
  }
}
