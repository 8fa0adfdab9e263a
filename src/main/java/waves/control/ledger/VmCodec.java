package waves.control.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.tables.RowCodec;
import waves.control.proto.DeclaredVm;
import waves.control.proto.ObservedVm;
import waves.control.proto.RequestedVm;
import waves.control.proto.VmRows;

/**
 * Logs those of a VM's three rows that have changed, and nothing of what is derived from them. So a
 * decoded VM is {@link VmStates#bare} until {@link Derivations} has run.
 */
record VmCodec(Fleet fleet) implements RowCodec<VmState> {
  @Override
  public boolean isSame(VmState old, VmState next) {
    return old.declared().equals(next.declared())
        && old.observed().equals(next.observed())
        && old.request().equals(next.request());
  }

  @Override
  public ByteString encode(@Nullable VmState old, VmState next) {
    VmRows was = rowsOf(old);
    VmRows.Builder rows = VmRows.newBuilder();
    if (!next.declared().equals(was.getDeclared())) {
      rows.setDeclared(next.declared());
    }
    if (!next.observed().equals(was.getObserved())) {
      rows.setObserved(next.observed());
    }
    if (!next.request().equals(was.getRequested())) {
      rows.setRequested(next.request());
    }
    return rows.build().toByteString();
  }

  @Override
  public VmState decode(@Nullable VmState old, ByteString logged)
      throws InvalidProtocolBufferException {
    VmRows was = rowsOf(old);
    VmRows rows = VmRows.parseFrom(logged);
    DeclaredVm declared = rows.hasDeclared() ? rows.getDeclared() : was.getDeclared();
    ObservedVm observed = rows.hasObserved() ? rows.getObserved() : was.getObserved();
    RequestedVm request = rows.hasRequested() ? rows.getRequested() : was.getRequested();
    return fleet.bare(declared, observed, request);
  }

  private static VmRows rowsOf(@Nullable VmState vm) {
    return vm == null
        ? VmRows.getDefaultInstance()
        : VmRows.newBuilder()
            .setDeclared(vm.declared())
            .setObserved(vm.observed())
            .setRequested(vm.request())
            .build();
  }
}
