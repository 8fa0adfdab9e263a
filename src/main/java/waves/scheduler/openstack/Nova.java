package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane.Standing;
import waves.control.proto.Booking;
import waves.scheduler.Cloud;
import waves.scheduler.CloudFollower;
import waves.scheduler.logging.EventLog;
import waves.scheduler.openstack.ComputeServices.Compute;
import waves.site.Problems;

/**
 * Has Nova begin, give up and record the moves that are booked. Every call looks before it acts.
 *
 * <p>Nothing is mended while a source has the migration, since no wait proves that one dead.
 */
public final class Nova implements Cloud {
  /** Nova clears up for a moment after it has called a migration over. */
  private static final Duration LAST_STEPS = Duration.ofSeconds(5);

  private final CloudClient cloud;
  private final Ticker ticker;
  private final ComputeServices services;
  private final CloudInventory inventory;
  private final VacancyProofs vacancies;
  private final PortWatch ports;
  private final LoadingCache<Long, ObservedBooking> progress;

  /** The records that were found to be open with nobody at work on them. */
  private final Set<String> abandoned = ConcurrentHashMap.newKeySet();

  public Nova(CloudClient cloud, Ticker ticker) {
    this.cloud = cloud;
    this.ticker = ticker;
    ports = new PortWatch(cloud, ticker);
    services = new ComputeServices(cloud, ticker);
    inventory = new CloudInventory(cloud, ticker);
    vacancies = new VacancyProofs(cloud, ticker, services, inventory);
    progress =
        CacheBuilder.newBuilder()
            .maximumSize(20_000)
            .build(CacheLoader.from(() -> new ObservedBooking(ticker)));
  }

  @Override
  public CloudFollower.Source inventory() {
    return inventory;
  }

  @Override
  public List<String> warnings() {
    return ports.warnings();
  }

  @Override
  public Standing ask(Booking booking, boolean inherited) throws IOException {
    if (booking.getUuid().isEmpty()) {
      return Standing.guestRefused("Nova lists no such server");
    }
    ObservedBooking seen = progress.getUnchecked(booking.getId());
    if (seen.isResting()) {
      return Standing.DONE;
    }
    var move = new Move(booking, inherited);
    boolean ended = move.isAnswer() && !move.newest.isOpen();
    if ((move.isAnswer() && move.newest.isAtSource()) || (!ended && seen.wasJustAccepted())) {
      // The record must be seen soon, since it goes if the server is deleted.
      if (move.isAnswer()) {
        seen.rest();
      }
      return Standing.DONE;
    }
    return move.server() instanceof Server server
        ? move.ask(server)
        : Standing.guestRefused("Nova has no server " + booking.getUuid());
  }

  @Override
  public Standing withdraw(Booking booking, boolean inherited) throws IOException {
    if (booking.getUuid().isEmpty()) {
      return Standing.DONE;
    }
    var move = new Move(booking, inherited);
    return move.server() instanceof Server server
        ? move.withdraw(server)
        : move.clearUpAfterDeletion();
  }

  @Override
  public Standing record(Booking booking) throws IOException {
    ports.landed(booking, progress.getUnchecked(booking.getId()).ports);
    var move = new Move(booking, /* inherited= */ true);
    return move.server() instanceof Server server
        ? move.record(server)
        : move.clearUpAfterDeletion();
  }

  @Override
  public Standing closeHosts(Set<String> hosts) throws IOException {
    return services.close(hosts);
  }

  @Override
  public Map<String, Vacancy> keepEmpty(Set<String> hosts, Set<String> closed, Set<String> off)
      throws IOException {
    return vacancies.keep(hosts, closed, off);
  }

  /** One call about one booking. */
  private final class Move {
    private final Stopwatch spent = Stopwatch.createStarted(ticker);
    private final Booking booking;
    private final ObservedBooking seen;
    private final String path;
    private final NovaMigration newest;
    private final Reconciler reconciler;

    /** An earlier leader may have asked for it, unknown to this one. */
    private final boolean inherited;

    private final String user;

    Move(Booking booking, boolean inherited) throws IOException {
      this.booking = booking;
      this.inherited = inherited;
      user = cloud.user();
      seen = progress.getUnchecked(booking.getId());
      path = Server.path(booking.getUuid());
      List<NovaMigration> all = NovaMigration.of(cloud, booking.getUuid());
      newest = all.getFirst();
      if (seen.askedAfter >= 0 && seen.answer == 0) {
        seen.answer =
            all.stream()
                .filter(one -> one.id() > seen.askedAfter && couldBeOwn(one))
                .mapToLong(NovaMigration::id)
                .min()
                .orElse(0);
      }
      // Each leader may have asked once.
      all.stream().filter(this::isOwn).limit(3).forEach(one -> seen.migrations.add(one.uuid()));
      reconciler = new Reconciler(cloud, booking, seen.migrations);
      seen.pastConductor |=
          booking.getStage() == Booking.Stage.LANDED || (isAnswer() && !newest.isBeingScheduled());
    }

    @Nullable Server server() throws IOException {
      Server server = Server.find(cloud, booking.getUuid());
      if (server != null) {
        seen.see(server, newest, services.recent().get(server.host()));
      }
      return server;
    }

    /** Whether the newest record came of this scheduler's request. */
    boolean isAnswer() {
      return seen.answer != 0 && newest.id() == seen.answer;
    }

    private boolean couldBeOwn(NovaMigration one) {
      return one.hasRouteOf(booking) && (one.user().isEmpty() || one.user().equals(user));
    }

    /** An earlier leader's request is known by its user, and by a time that another clock gave. */
    private boolean isOwn(NovaMigration one) {
      return couldBeOwn(one)
          && (one.id() == seen.answer
              || (inherited
                  && one.created().plus(ObservedBooking.PATIENCE).toEpochMilli()
                      > booking.getBookedEpochMs()));
    }

    private boolean hasOpenRecord() {
      return newest.isOpen()
          && newest.id() != seen.askedAfter
          && !abandoned.contains(newest.uuid());
    }

    /** A restart of nova-compute clears the server's task, though a migration may go on. */
    private boolean isUnderWay(Server server) {
      return server.isMigrating() || (hasOpenRecord() && isOwn(newest));
    }

    /** Until a conductor has made the record, only the server's actions show who has asked. */
    private boolean isMovedByOthers(Server server) throws IOException {
      if (!server.isMigrating()) {
        return false;
      } else if (hasOpenRecord()) {
        return !isOwn(newest);
      }
      return !((inherited || seen.askedAfter >= 0)
          && lastRequest() instanceof JsonNode request
          && request.path("user_id").asText().equals(user)
          && !request.path("action").asText().equals("resize"));
    }

    /** A source may queue or prepare a migration for any time, so no wait proves that one lost. */
    private boolean isLost(Server server) {
      return seen.hasStalled() && !(server.isMigrating() && hasOpenRecord() && newest.isAtSource());
    }

    Standing ask(Server server) throws IOException {
      if (isMovedByOthers(server)) {
        return Standing.guestRefused("somebody else is having Nova move it");
      } else if (isAnswer() && !newest.isOpen()) {
        return refusal();
      } else if (isUnderWay(server)) {
        return isLost(server) ? Standing.guestRefused("Nova has lost the request") : Standing.DONE;
      } else if (!server.host().equals(booking.getSource())) {
        return Standing.guestRefused(
            "Nova has it on %s, and not on %s"
                .formatted(Problems.quote(server.host()), booking.getSource()));
      } else if (!server.task().isEmpty()) {
        return Standing.guestRefused(busy(server));
      } else if (!Set.of("ACTIVE", "PAUSED", "SHUTOFF").contains(server.status())) {
        return Standing.guestRefused("its status in Nova is " + server.status());
      } else if (isDown(booking.getSource())) {
        return Standing.guestRefused(
            "the nova-compute of %s is down".formatted(booking.getSource()));
      }
      Compute destination = services.recent().get(booking.getDestination());
      if (destination == null || !destination.closed().isEmpty()) {
        return Standing.hostRefused(
            destination == null ? "Nova has no host of that name" : destination.closed());
      }
      if (!destination.enabled()) {
        return Standing.pending(destination.host() + " is not yet enabled in Nova");
      }
      return server.isShutOff() ? requestCold() : requestLive();
    }

    private Standing requestLive() throws IOException {
      seen.ports = reconciler.activePorts();
      return request(
          "os-migrateLive", Map.of("host", booking.getDestination(), "block_migration", "auto"));
    }

    /** An earlier driver would let Nova copy the disks by itself, outside any budget. */
    private Standing requestCold() throws IOException {
      for (String host : List.of(booking.getSource(), booking.getDestination())) {
        if (!(inventory.providerOf(host) instanceof String provider)) {
          return Standing.pending("Placement has yet to list " + host);
        } else if (!Hypervisors.hasTrait(cloud, provider, Hypervisors.COLD)) {
          String why =
              "the driver of %s cannot move a server that is shut off; upgrade waves-nova there, and restart nova-compute"
                  .formatted(host);
          return host.equals(booking.getSource())
              ? Standing.guestRefused(why)
              : Standing.hostRefused(why);
        }
      }
      return request("migrate", Map.of("host", booking.getDestination()));
    }

    /** Nova takes a request only for a server with no task, so a repeat begins no second move. */
    private Standing request(String action, Map<String, String> order) throws IOException {
      long askedBefore = seen.askedAfter;
      seen.askedAfter = newest.id();
      seen.answer = 0;
      try {
        cloud.call(
            NOVA,
            "POST",
            path + "/action",
            Map.of(action, order),
            CloudClient.TIMEOUT.minus(spent.elapsed()),
            CloudClient.requestId(booking.getId()));
        seen.accepted();
        return Standing.DONE;
      } catch (CloudClient.Rejection e) {
        if (Set.of(400, 403, 404, 409).contains(e.status)) {
          seen.askedAfter = askedBefore;
          return Standing.guestRefused(String.valueOf(e.getMessage()));
        }
        throw e;
      }
    }

    /** Nova tells why only among the events of the server's action, a moment after the failure. */
    private Standing refusal() throws IOException {
      String request = lastRequest().path("request_id").asText();
      String why =
          cloud.get(NOVA, path + "/os-instance-actions/" + request).findValues("details").stream()
              .map(text -> text.asText(""))
              .filter(text -> !text.isEmpty())
              .distinct()
              .collect(Collectors.joining("; "));
      if (!cloud.givesReasons()) {
        why = "Nova's API gives reasons only from 2.84 on, so search its logs for " + request;
      } else if (why.isEmpty() && !seen.isUnchangedFor(Duration.ofSeconds(1))) {
        return Standing.pending("Nova has given the migration up");
      }
      String words =
          "Nova's migration %d ended as %s%s"
              .formatted(
                  newest.id(), newest.status(), why.isEmpty() ? "" : ": " + CloudClient.brief(why));
      return newest.status().equals("cancelled")
          ? Standing.guestRefused(words)
          : Standing.hostRefused(words);
    }

    /** The newest comes first. */
    private JsonNode actions() throws IOException {
      return cloud.get(NOVA, path + "/os-instance-actions").path("instanceActions");
    }

    /** The action that began the server's latest migration or resize. */
    private JsonNode lastRequest() throws IOException {
      return actions()
          .valueStream()
          .filter(action -> action.path("action").asText().matches("live-migration|migrate|resize"))
          .findFirst()
          .orElse(MissingNode.getInstance());
    }

    /**
     * The driver hears of a withdrawal only while its agent runs. It takes this abort only for the
     * booking that it names, since the record may be that of somebody who shares this user.
     */
    Standing withdraw(Server server) throws IOException {
      boolean sinceBooked = newest.created().getEpochSecond() >= booking.getBookedEpochMs() / 1000;
      if (server.isMigrating()
          && hasOpenRecord()
          && newest.live()
          && newest.isAtSource()
          && (isAnswer() || (isOwn(newest) && sinceBooked))
          && seen.takeTurnToAbort()) {
        cloud.delete(
            NOVA, path + "/migrations/" + newest.id(), CloudClient.requestId(booking.getId()));
      }
      return settle(server);
    }

    Standing record(Server server) throws IOException {
      String source = booking.getSource();
      if (!server.host().equals(source) || newest.destination().equals(source)) {
        return settle(server);
      }
      // The guest's traffic must not wait for Nova.
      reconciler.activations(booking.getDestination()).apply();
      return seen.hasStalled() || isDown(source)
          ? Standing.cannotMend(
              "it runs on %s, but Nova has server %s on %s, and no API can correct that. Start nova-compute on both; until then do not reboot or evacuate the server"
                  .formatted(booking.getDestination(), server.id(), source))
          : Standing.pending("Nova has yet to record the move");
    }

    /** Waits until Nova has left the server alone, and then mends what it has left undone. */
    private Standing settle(Server server) throws IOException {
      if (isMovedByOthers(server)) {
        return seen.migrations.isEmpty() ? Standing.DONE : Standing.pending(busy(server));
      } else if (isUnderWay(server) && (isCold(server) || !isLost(server))) {
        return isDown(server.host())
            ? Standing.cannotMend(
                "Nova cannot end its migration until the nova-compute of %s runs"
                    .formatted(server.host()))
            : Standing.pending(
                newest.status().equals("preparing")
                    ? "Nova must first finish preparing " + newest.destination()
                    : "Nova is still ending its migration");
      } else if (!server.task().isEmpty() && !server.isMigrating()) {
        return seen.migrations.isEmpty() ? Standing.DONE : Standing.pending(busy(server));
      } else if (seen.migrations.isEmpty() && !server.isMigrating()) {
        return Standing.DONE;
      }
      // After another's live migration, the server's own records are no longer the booking's to
      // judge.
      boolean movedSince = newest.live() && !isOwn(newest) && !server.isMigrating();
      Reconciler.Repairs repairs = movedSince ? reconciler.leftovers() : reconciler.repairs(server);
      if (server.isMigrating() || (server.vmState().equals("error") && failedByMigration())) {
        reconciler.addReset(server, repairs);
      }
      if (!repairs.isEmpty()) {
        // The records were read one by one, so they count only if the server stood still meanwhile.
        if (!seen.isUnchangedFor(LAST_STEPS)
            || !server.equals(Server.find(cloud, server.id()))
            || !newest.equals(NovaMigration.of(cloud, server.id()).getFirst())) {
          return Standing.pending("Nova is still clearing up");
        }
        noteIfAbandoned();
        return repairs.apply();
      }
      noteIfAbandoned();
      return Standing.DONE;
    }

    /**
     * The source's driver ends a cold migration that is lost, as no API could keep the server
     * stopped.
     */
    private boolean isCold(Server server) {
      return server.isMigrating() ? server.isMigratingCold() : !newest.live();
    }

    /** An error that a tenant's own action brought about is not for a move to hide. */
    private boolean failedByMigration() throws IOException {
      return isOwn(newest)
          && actions().path(0).path("action").asText().matches("live.migration.*|resetState");
    }

    private void noteIfAbandoned() {
      if (newest.isOpen() && isOwn(newest) && abandoned.add(newest.uuid())) {
        EventLog.warn(
            "cloud_record_left_open",
            "vm",
            booking.getVm(),
            "migration",
            newest.uuid(),
            "status",
            newest.status(),
            "advice",
            "no API can end this record, which keeps no move from being made");
      }
    }

    /** A conductor that has not heard of the deletion may still claim room in the server's name. */
    Standing clearUpAfterDeletion() throws IOException {
      if (seen.mayBeWithConductor()) {
        return Standing.pending("Nova may still be preparing to move the deleted server");
      }
      seen.migrations.add(booking.getUuid());
      Standing room = reconciler.leftovers().apply();
      for (String port :
          ImmutableSet.copyOf(Iterables.concat(seen.ports, reconciler.bookedPorts()))) {
        reconciler.unbindOrphan(port);
      }
      seen.ports = List.of();
      return room;
    }

    private boolean isDown(String host) throws IOException {
      return !(services.recent().get(host) instanceof Compute compute && compute.up());
    }
  }

  private static String busy(Server server) {
    return "Nova is busy with it (%s)".formatted(server.task());
  }
}
