package waves.control.ledger;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DeclaredVm;
import waves.control.proto.ObservedVm;
import waves.control.proto.Request;
import waves.control.proto.RequestedVm;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** Makes a VM's state from its rows alone, for the tests of what reads it. */
public final class AskedVms {
  private static final AtomicLong IDS = new AtomicLong();

  private AskedVms() {}

  /** A VM of an evacuation from hall a to hall b, which was asked to be in the second. */
  public static VmState of(Vm row, Host host, ObservedVm observed) {
    Site site =
        LedgerFixture.SITE
            .withEvacuation(new Evacuation("a", "b", 1.0, null))
            .withHosts(List.of(host))
            .withVms(List.of());
    var fleet = new Ledger().fleet();
    fleet.setFiles(new SiteIndex(site, 1));
    var request = RequestedVm.newBuilder();
    request
        .getEvacuationBuilder()
        .setRequest(fleet.scopes().open(Request.newBuilder().addToHalls("b")).getId());
    return fleet.derive(
        DeclaredVm.newBuilder().setId(IDS.incrementAndGet()).build(),
        row,
        observed,
        request.build());
  }
}
