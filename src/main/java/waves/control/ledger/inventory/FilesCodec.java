package waves.control.ledger.inventory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static waves.control.ledger.tables.NotLogged.Reason.LOCAL;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.proto.FilesRow;

/**
 * Logs new files without repeating them. Those that a command brought are in the log already. Those
 * that a rule made, as {@code return} does when it swaps the halls, are an edit of the last.
 */
public final class FilesCodec implements RowCodec<SiteIndex> {
  @NotLogged(LOCAL)
  private Supplier<@Nullable InventoryIntake> brought = () -> null;

  @NotLogged(LOCAL)
  private @Nullable Difference decoded;

  /** Gives the inventory of the entry at hand, or null if its command has none. */
  public void expect(Supplier<@Nullable InventoryIntake> intake) {
    brought = intake;
    decoded = null;
  }

  /** How the entry at hand has changed the files, if it was decoded and has. */
  public @Nullable Difference decoded() {
    return decoded;
  }

  @Override
  public ByteString encode(@Nullable SiteIndex replaced, SiteIndex next) {
    SiteIndex old = requireNonNullElse(replaced, SiteIndex.NONE);
    return brought.get() instanceof InventoryIntake intake && intake.hasMade(next, old)
        ? ByteString.EMPTY
        : InventoryIntake.edit(old, next).toByteString();
  }

  @Override
  public SiteIndex decode(@Nullable SiteIndex replaced, ByteString logged)
      throws InvalidProtocolBufferException {
    SiteIndex old = requireNonNullElse(replaced, SiteIndex.NONE);
    FilesRow row = FilesRow.parseFrom(logged);
    InventoryIntake intake =
        row.hasEdit()
            ? InventoryIntake.edited(old, row.getInventory(), row.getEdit())
            : brought.get();
    decoded = requireNonNull(intake, "the entry's command has no files").from(old);
    return decoded.next();
  }
}
