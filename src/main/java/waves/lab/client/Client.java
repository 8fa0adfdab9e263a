package waves.lab.client;

import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Standing;
import waves.control.proto.Command;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.simulation.Asks;
import waves.site.BadInput;
import waves.site.Site;

/** Calls the API, and records what it sent and what it was told. */
public final class Client implements AutoCloseable {
  private final ApiClient api;
  private final Consumer<Event> evidence;
  private final Supplier<Site> site;

  public Client(ApiClient api, Consumer<Event> evidence, Supplier<Site> site) {
    this.site = site;
    this.api = api;
    this.evidence = evidence;
  }

  /** The answer to a request, and when it came. */
  public record Answer(Ack ack, double atS) {}

  public Answer request(Command.Builder command) throws IOException {
    return request(command, false);
  }

  /** A {@code repeat} of an id is answered as the first was, so the answer says nothing of now. */
  Answer request(Command.Builder command, boolean repeat) throws IOException {
    List<Asks.Ask> asks = Asks.of(command, site);
    double sentS = nowS();
    Outcome outcome = Outcome.UNANSWERED;
    try {
      Ack ack = api.command(command);
      outcome = ack.accepted() ? Outcome.ACKNOWLEDGED : Outcome.REFUSED;
      return new Answer(ack, nowS());
    } catch (BadInput | ApiClient.Refused refused) {
      outcome = Outcome.REFUSED;
      throw refused;
    } finally {
      double atS = nowS();
      Outcome known = repeat && outcome == Outcome.ACKNOWLEDGED ? Outcome.UNANSWERED : outcome;
      asks.forEach(ask -> evidence.accept(ask.at(sentS, atS, known, 0)));
    }
  }

  /** Reads one VM's status, and says whether there was an answer. */
  public boolean read(String vm) {
    double sentS = nowS();
    try {
      record(sentS, api.vm(vm));
      return true;
    } catch (BadInput unknown) {
      evidence.accept(
          new Event.StatusRead(sentS, nowS(), vm, "", Standing.UNREQUESTED, "not known"));
      return true;
    } catch (IOException unanswered) {
      return false;
    }
  }

  /** Reads which racks are safe to power off, and which hosts the drains call empty. */
  public void readRacks() throws IOException {
    double sentS = nowS();
    Status status = api.status();
    evidence.accept(
        new Event.RacksRead(
            sentS, nowS(), status.fromHall(), status.racks().safe(), status.racks().safeOnWord()));
    evidence.accept(Asks.read(sentS, nowS(), status.drains()));
  }

  public void readAll() throws IOException {
    readRacks();
    double sentS = nowS();
    api.vms().forEach(vm -> record(sentS, vm));
  }

  @Override
  public void close() {
    api.close();
  }

  private void record(double sentS, VmStatus vm) {
    Standing standing = standing(vm.state(), vm.hall(), vm.dueIn(), site.get().evacuation().from());
    evidence.accept(new Event.StatusRead(sentS, nowS(), vm.vm(), vm.host(), standing, vm.reason()));
  }

  /**
   * To the audit, "moved" claims that a VM has left the hall that is being emptied. Status makes no
   * such claim for a VM that was moved back, or that only a drain has moved within that hall.
   */
  static Standing standing(VmStatus.State state, String hall, @Nullable String dueIn, String from) {
    boolean stays = from.equals(dueIn == null ? hall : dueIn);
    return switch (state) {
      case STAYING, EXCLUDED, CANCELLED, GONE, UNKNOWN -> Standing.UNREQUESTED;
      case WAITING -> Standing.WAITING;
      case MOVING, STOPPED, IN_DOUBT -> Standing.MOVING;
      case BLOCKED -> Standing.BLOCKED;
      case MOVED -> stays ? Standing.UNREQUESTED : Standing.MOVED;
    };
  }
}
