package waves.control.ledger.tables;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field of the ledger that is no {@link RowTable} or {@link Cell}, and that no entry
 * therefore carries to the other replicas. A test refuses any such field that lacks this mark.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface NotLogged {
  /** Why a replica does not need the field from the log. */
  enum Reason {
    /** A table's {@link RowTable.Index} keeps it current. Tests compare it between replicas. */
    INDEX,
    /** It is a cache, a local counter or a note that lasts for one entry. Replicas may differ. */
    LOCAL
  }

  Reason value();
}
