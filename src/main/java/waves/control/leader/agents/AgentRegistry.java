package waves.control.leader.agents;

import com.google.common.base.Strings;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ClockGaps;
import waves.control.SchedulerEffects;
import waves.control.flows.FlowSummaries;
import waves.control.guests.PausedGuests;
import waves.control.leader.impediments.ImpedimentTracker;
import waves.control.leader.impediments.UnprovedKinds;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.storage.DiskDependents;
import waves.control.leader.storage.DiskFolders;
import waves.control.ledger.Attempts;
import waves.control.ledger.AutostartRight;
import waves.control.ledger.DefinitionCensus;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.NamedVms;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Abort;
import waves.control.proto.AgentState;
import waves.control.proto.Belongs;
import waves.control.proto.Command;
import waves.control.proto.Cost;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Join;
import waves.control.proto.Joined;
import waves.control.proto.Listing;
import waves.control.proto.Reconcile;
import waves.control.proto.Request;
import waves.control.proto.ToAgent;
import waves.control.proto.Welcome;

/** The agents: it logs their incarnations, tells them who leads, and checks what they run. */
public final class AgentRegistry {
  /** As long as a silent agent keeps its connection, and so counts as answering. */
  public static final double ROLL_CALL_S = 5;

  private static final double ANNOUNCE_EVERY_S = 0.5;

  /** A command or a failover calls for every host to be checked, which must not hold up leases. */
  private static final int MOST_CHECKS_A_TICK = 200;

  private static final int MOST_GUESTS_A_TICK = 8_000;
  private static final int MOST_GUESTS_AMONG_MOVES = 2_500;
  private static final long LONGEST_CHECKING_MS = 10;

  /** More listings at once would wait so long that their agents sent them all again. */
  private static final int MOST_ASKED = 1_000;

  public final ImpedimentTracker impediments;
  public final Sightings sightings;
  public final SecondCopies secondCopies;
  public final CrossedHalls crossed;
  public final DiskDependents dependents;

  /** In this leader's own clock. Its peers would replace one that was frozen for so long. */
  public final ClockGaps gaps = new ClockGaps(2);

  public final FlowSummaries flows = new FlowSummaries();
  private final Definers definers;
  private final NewRivals newRivals;
  private final SharedDisks sharedDisks = new SharedDisks();
  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final SchedulerEffects effects;
  private final Set<Session> toGrant;
  private final Map<String, Session> sessions = new LinkedHashMap<>();
  private final SequencedSet<Session> unlisted = new LinkedHashSet<>();
  private final Set<Session> asked = new LinkedHashSet<>();
  private final SequencedSet<Session> toCheck = new LinkedHashSet<>();

  /** Those that are checked only because all hosts are, after any with news. */
  private final SequencedSet<Session> toSweep = new LinkedHashSet<>();

  /**
   * Those whose last listings that were checked had a guest that is not theirs, nor moving there.
   */
  private final Set<Session> unsettled = new LinkedHashSet<>();

  private final double electedAtS;

  /** The agents of earlier leaders, until each is heard or lost, or the registry call ends. */
  private final Set<String> unheard = new HashSet<>();

  private Set<String> changed = new HashSet<>();
  private Set<String> changedForRacks = new HashSet<>();
  private Set<String> changedForTroubles = new HashSet<>();
  private long lastRequest;
  private long checks;
  private int hostsToCheck;
  private int guestsToCheck;
  private double announceAtS = Session.LONG_AGO;
  private Set<String> watchedHalls = Set.of();

  /** The open drains, as of the last command. */
  private List<Request> drains = List.of();

  /** Those that any agent has listed to this leader. */
  public final Set<Integer> streamFormats = new HashSet<>();

  public AgentRegistry(
      long term,
      Ledger ledger,
      SubmittedEntries outbox,
      SchedulerEffects effects,
      Set<Session> toGrant,
      double nowS) {
    lastRequest = term << Integer.SIZE;
    electedAtS = nowS;
    ledger.agents().stream()
        .filter(agent -> !agent.getOff())
        .forEach(agent -> unheard.add(agent.getHost()));
    this.ledger = ledger;
    this.outbox = outbox;
    this.effects = effects;
    this.toGrant = toGrant;
    dependents = new DiskDependents(ledger);
    sightings = new Sightings(ledger);
    secondCopies = new SecondCopies(ledger, this);
    definers = new Definers(ledger.agents());
    newRivals = new NewRivals(ledger, sessions::get);
    crossed = new CrossedHalls(ledger);
    impediments = new ImpedimentTracker(ledger, this::reachable);
  }

  public Session session(String host) {
    Session session = sessions.get(host);
    if (session == null) {
      session = new Session(host, ledger.agent(host).getIncarnation());
      sessions.put(host, session);
    }
    return session;
  }

  public @Nullable Session find(String host) {
    return sessions.get(host);
  }

  public boolean reachable(String host) {
    Session session = sessions.get(host);
    return session != null && session.connected && session.listing != null;
  }

  /** Whether nothing that the agents have shown keeps the VM off the host. */
  public boolean mayTake(String vm, String host) {
    return impediments.mayGoTo(vm, host) && !sightings.bars(vm, host);
  }

  /** Those of each host that answers and has listed them. */
  public List<DiskFolders.HostFolders> diskFolders() {
    return sessions.keySet().stream()
        .filter(host -> reachable(host) && session(host).listing != null)
        .map(host -> new DiskFolders.HostFolders(host, diskFolders(host)))
        .toList();
  }

  /** A folder that cannot be read is listed with no size. */
  public List<DiskFolders.Folder> diskFolders(String host) {
    return find(host) instanceof Session session && session.listing instanceof Listing listing
        ? listing.getDiskFoldersList().stream()
            .filter(folder -> folder.getSizeBytes() > 0)
            .map(folder ->
                new DiskFolders.Folder(
                    folder.getStore(),
                    folder.getFreeBytes(),
                    Strings.emptyToNull(folder.getUnwritable())))
            .toList()
        : List.of();
  }

  /** Its agent may have yet to join, or to list its guests. */
  public boolean isConnected(String host) {
    Session session = sessions.get(host);
    return session != null && session.connected;
  }

  List<String> someConnected(int most) {
    return sessions.values().stream()
        .filter(session -> session.connected)
        .limit(most)
        .map(session -> session.host)
        .toList();
  }

  /** Whether some agent of an earlier leader may yet be heard. */
  public boolean isCallingRoll() {
    return !unheard.isEmpty();
  }

  boolean isUnheard(String host) {
    return unheard.contains(host);
  }

  /** Whether a listing is due and not overdue: the leader is new, or a move outdated the last. */
  public boolean awaits(String host) {
    Session session = sessions.get(host);
    Listing listing = session == null ? null : session.listing;
    return listing == null
        ? unheard.contains(host)
        : listing.getAnswered() && !ListingCheck.isCurrent(ledger, host, listing);
  }

  /** Notes a change in a host's connection, its listing, or the log's record of its agent. */
  public void changed(String host) {
    changed.add(host);
    changedForRacks.add(host);
    changedForTroubles.add(host);
  }

  public Set<String> takeChanged() {
    Set<String> taken = changed;
    changed = new HashSet<>();
    return taken;
  }

  /** The same, for the announcing of safe racks. */
  public Set<String> takeChangedForRacks() {
    Set<String> taken = changedForRacks;
    changedForRacks = new HashSet<>();
    return taken;
  }

  /** The same, for the announcing of silent hosts. */
  public Set<String> takeChangedForTroubles() {
    Set<String> taken = changedForTroubles;
    changedForTroubles = new HashSet<>();
    return taken;
  }

  /** What the host's hypervisor holds, or null if that is unknown or a move has outdated it. */
  public @Nullable Listing currentListing(String host) {
    Session session = sessions.get(host);
    Listing listing = session == null ? null : session.listing;
    return listing != null && ListingCheck.isCurrent(ledger, host, listing) ? listing : null;
  }

  public void connected(String host) {
    changed(host);
    Session session = session(host);
    session.connected = true;
    announceTo(session);
  }

  public void disconnected(String host) {
    changed(host);
    Session session = session(host);
    unheard.remove(host);
    session.connected = false;
    if (session.listing instanceof Listing last
        && new DefinitionCensus(ledger).lastWord(host, last) instanceof Reconcile record) {
      outbox.submit(Entry.newBuilder().setReconcile(record), (_, _) -> {});
    }
    session.listing = null;
    dependents.disconnected(host);
    unlisted.remove(session);
  }

  /** Tells every agent of a new era. */
  public void announceToAll() {
    sessions.values().forEach(this::announceTo);
  }

  private void announceTo(Session session) {
    // A restored log may not know of an agent that has joined, and that must hear of the new era.
    if (session.connected && (session.incarnation > 0 || ledger.era().getNumber() > 0)) {
      unlisted.add(session);
      if (unlisted.size() <= MOST_ASKED) {
        toGrant.add(session);
      } else if (crossed.wantsFlowsOf(session.host)) {
        unlisted.addFirst(session);
      }
    }
  }

  /** {@code costs} gives those of the attempts that the host is sending. */
  public void join(String host, Join join, Supplier<List<Cost>> costs) {
    Session session = session(host);
    AgentState agent = ledger.agent(host);
    boolean logged =
        agent.getIncarnation() > 0 && !agent.getOff() && agent.getNonce() == join.getNonce();
    if (logged || join.getFollows() != agent.getIncarnation()) {
      welcome(session);
    } else if (!session.joining) {
      session.joining = true;
      outbox.submit(
          Entry.newBuilder()
              .setJoined(Joined.newBuilder().setHost(host).setJoin(join).addAllCosts(costs.get())),
          (_, _) -> {
            session.joining = false;
            welcome(session);
          });
    }
  }

  private void welcome(Session session) {
    AgentState agent = ledger.agent(session.host);
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setEra(ledger.era().getNumber())
            .setIncarnation(agent.getIncarnation())
            .setNonce(agent.getNonce())
            .addAllForgotten(agent.getForgottenList())
            .addAllAttempts(ledger.attempts().awaiting(session.host))
            .setBookings(BookingTracker.ofHost(ledger, session.host))
            .addAllTransfers(ledger.transfers().awaiting(session.host));
    if (ledger.hasInventory()) {
      welcome.addAllProgramsOwed(ledger.fleet().programsOwed(session.host));
      ledger.fleet().allOn(session.host).forEach(tracked -> welcome.addGuests(tracked.vm().name()));
    }
    effects.send(session.host, ToAgent.newBuilder().setWelcome(welcome).build());
    announceTo(session);
  }

  /** Until every agent has had its chance to list the guest, it says nothing. */
  public void answer(String host, Belongs question) {
    if (isCallingRoll() || !ledger.hasInventory()) {
      return;
    }
    Map<String, Listing> listings = new LinkedHashMap<>();
    for (Session session : sessions.values()) {
      if (session.listing instanceof Listing listing) {
        listings.put(session.host, listing);
      }
    }
    AutostartRight found = AutostartRight.of(ledger, question.getVm(), host, listings);
    if (found != AutostartRight.UNSURE) {
      Belongs.Builder answer = question.toBuilder().setHere(found == AutostartRight.HERE);
      listings.entrySet().stream()
          .filter(other ->
              !other.getKey().equals(host)
                  && ListingCheck.isCurrent(ledger, other.getKey(), other.getValue()))
          .flatMap(other -> other.getValue().getGuestsList().stream())
          .filter(guest ->
              guest.getVm().equals(question.getVm())
                  && guest.getState() == GuestState.RUNNING
                  && !guest.getShutOff())
          .forEach(guest -> answer.setRunsElsewhereAs(guest.getUuid()));
      effects.send(host, ToAgent.newBuilder().setBelongs(answer).build());
    }
  }

  /** Follows the log to a host's new incarnation. Returns whether there was one. */
  public boolean refresh(Session session) {
    long incarnation = ledger.agent(session.host).getIncarnation();
    if (incarnation == session.incarnation) {
      return false;
    }
    session.reincarnate(incarnation);
    announceTo(session);
    return true;
  }

  public void listed(String host, Listing listing) {
    Session session = session(host);
    Listing known = session.listing;
    if (listing.getIncarnation() == session.incarnation
        && session.connected
        && (known == null || listing.getSeq() > known.getSeq())) {
      session.sent = listing;
      Set<String> rivals = definers.listed(host, listing);
      sharedDisks.listed(host, listing).stream().map(this::session).forEach(this::check);
      Listing read = asInService(host, listing);
      session.listing = read;
      rivals.stream().map(this::session).forEach(this::check);
      session.unchecked |= known == null || !known.getAnswered();
      streamFormats.add(listing.getStreamFormat());
      unheard.remove(host);
      flows.listed(host, read);
      dependents.listed(host, read);
      changed(host);
      (session.relist == 0 && known != null ? toCheck : toSweep).add(session);
    }
    if (session.isThroughWith(session.asked)) {
      unlisted.remove(session);
    }
    toGrant.add(session);
  }

  /** Acts on an accepted command or a join, which may call for guests to be looked at again. */
  public void applied(Entry entry, double nowS) {
    impediments.applied(entry, nowS);
    if (entry.hasCommand() && mayHaveLeftOthers(entry.getCommand())) {
      // It may have left shut-off VMs on their hosts, or ended that.
      sessions.values().stream()
          .filter(one -> one.sent.getShutOffGuestsCount() > 0)
          .forEach(toSweep::add);
    }
    if (entry.getCommand().hasResolveHostOff()) {
      sharedDisks.declaredOff(entry.getCommand().getResolveHostOff()).stream()
          .map(this::session)
          .forEach(this::check);
    }
    if (entry.getCommand().hasSurvey()) {
      relistAll();
    } else if (entry.getCommand().getEvacuate().hasInventory()) {
      long number = nextRequest();
      ledger.fleet().splits().stream()
          .flatMap(split -> ledger.fleet().members(split.getGroup()).stream())
          .forEach(vm -> relist(session(ledger.fleet().get(vm).host().name()), number));
    }
    for (String vm : entry.getCommand().getMove().getVmsList()) {
      VmState tracked = ledger.fleet().find(vm);
      if (tracked != null && impediments.current().guests().containsKey(vm)) {
        relist(session(tracked.host().name()), nextRequest());
      }
    }
  }

  /** A command that names VMs to move or to hold leaves none, unless it begins or ends a drain. */
  private boolean mayHaveLeftOthers(Command command) {
    List<Request> before = drains;
    drains = List.copyOf(ledger.fleet().hostDrains().open());
    return !NamedVms.areAllOf(command) || !drains.equals(before);
  }

  /** Whether it answers, and the log has taken in any listing that a command asked it for. */
  public boolean hasListedAsAsked(String host) {
    return reachable(host) && session(host).relist == 0;
  }

  /** How many connected hosts owe this leader a listing. */
  public int listingsDue() {
    return unlisted.size();
  }

  public void relistAll() {
    long number = nextRequest();
    sessions.values().forEach(session -> relist(session, number));
  }

  private void relist(Session session, long number) {
    if (reachable(session.host)) {
      session.relist = number;
      askToList(session.host, number);
    }
  }

  /** The number for a new request for listings. */
  public long nextRequest() {
    return ++lastRequest;
  }

  public void askToList(String host, long number) {
    Session session = session(host);
    session.asked = number;
    announceTo(session);
  }

  /**
   * How many connected hosts have a first listing, or one that was asked for, yet to be checked.
   */
  public int relisting() {
    return (int)
        sessions.values().stream()
            .filter(s -> s.connected && (s.relist != 0 || s.unchecked))
            .count();
  }

  public void check(Session session) {
    toCheck.add(session);
  }

  public void checkAll() {
    toSweep.addAll(sessions.values());
  }

  /** Checks the hosts whose listings a change elsewhere could make news. */
  public void checkUnsettled() {
    impediments.followLedger();
    toCheck.addAll(unsettled);
  }

  public void tick(double nowS) {
    gaps.read(nowS);
    if (!unheard.isEmpty() && nowS >= electedAtS + ROLL_CALL_S) {
      unheard.forEach(this::changed);
      unheard.clear();
    }
    if (!watchedHalls.equals(crossed.halls())) {
      watchedHalls = crossed.halls();
      sessions.values().stream()
          .filter(one -> one.noFlows && crossed.wantsFlowsOf(one.host))
          .forEach(this::announceTo);
    }
    announce(nowS);
    if (ledger.hasInventory()) {
      impediments.tick(nowS);
      if (!isCallingRoll() && impediments.misfits.takeTurn(nowS)) {
        effects.checkFit();
      }
      flows.review(ledger.fleet().site(), nowS);
      guestsToCheck =
          ledger.attempts().all().isEmpty() ? MOST_GUESTS_A_TICK : MOST_GUESTS_AMONG_MOVES;
      hostsToCheck = MOST_CHECKS_A_TICK;
      checkSome();
    }
  }

  /** How many listings have been compared with the ledger. */
  public long checks() {
    return checks;
  }

  /** Whether this tick's share of the listings has yet to be compared with the ledger. */
  public boolean hasChecksLeft() {
    return hostsToCheck > 0;
  }

  /** Goes on with that share, for so short a time that no commit waits long behind it. */
  public void checkSome() {
    long beganMs = effects.epochMs();
    // Their records would pile up behind a heavy command, and then be decided all at once.
    while (!outbox.isBusy()
        && hostsToCheck > 0
        && guestsToCheck > 0
        && toCheck.size() + toSweep.size() > 0) {
      Session next = (toCheck.isEmpty() ? toSweep : toCheck).removeFirst();
      toSweep.remove(next);
      hostsToCheck--;
      checks++;
      guestsToCheck -= next.listing == null ? 0 : next.listing.getGuestsCount();
      reconcile(next);
      if (Math.abs(effects.epochMs() - beganMs) >= LONGEST_CHECKING_MS) {
        return;
      }
    }
    hostsToCheck = 0;
  }

  /** Asks for the listings that are missing, a share of the hosts at a time. */
  private void announce(double nowS) {
    asked.retainAll(unlisted);
    if (nowS >= announceAtS) {
      announceAtS = nowS + ANNOUNCE_EVERY_S;
      asked.forEach(unlisted::addLast);
      asked.clear();
    } else if (unlisted.size() <= MOST_ASKED) {
      return;
    }
    for (var next = unlisted.iterator(); next.hasNext() && asked.size() < MOST_ASKED; ) {
      Session session = next.next();
      if (asked.add(session)) {
        toGrant.add(session);
      }
    }
  }

  /** The listing with each paused or shut-off guest that is the VM itself as {@code RUNNING}. */
  private Listing asInService(String host, Listing sent) {
    Listing read =
        new ShutOffDefinitions(ledger)
            .asInService(
                host,
                PausedGuests.asInService(
                    UnprovedKinds.withheld(host, newRivals.withheld(host, sent)),
                    vm -> isElsewhere(vm, host)),
                definers::of);
    return sharedDisks.marked(host, read);
  }

  /**
   * Which definitions are VMs, and which disks have a second user, depends on the ledger and on
   * other hosts. So it is decided anew.
   */
  private void readAgain(Session session) {
    if (session.listing != null
        && (session.sent.getShutOffGuestsCount() > 0 || sharedDisks.concerns(session.host))) {
      Listing read = asInService(session.host, session.sent);
      if (!read.equals(session.listing)) {
        session.listing = read;
        dependents.listed(session.host, read);
        changed(session.host);
      }
    }
  }

  /** Why a shut-off VM that is no row of the ledger stays on the host. */
  public String whyItStays(String host, String vm) {
    Listing listing = find(host) instanceof Session session ? session.listing : null;
    return new ShutOffDefinitions(ledger).whyItStays(host, vm, listing, definers::of);
  }

  private boolean isElsewhere(String vm, String host) {
    return ledger.hasInventory()
        && ledger.fleet().find(vm) instanceof VmState known
        && known.present()
        && !known.host().name().equals(host);
  }

  private void reconcile(Session session) {
    readAgain(session);
    Listing listing = session.listing;
    if (listing == null || session.reconciling) {
      return;
    }
    Set<String> residents = ledger.fleet().residents(session.host);
    if (Stream.concat(
            listing.getGuestsList().stream(),
            listing.getShutOffGuestsList().stream()
                .filter(guest -> isElsewhere(guest.getVm(), session.host)))
        .allMatch(guest ->
            residents.contains(guest.getVm())
                || ledger.attempts().ofVm(guest.getVm()).stream()
                    .anyMatch(move -> Attempts.awaits(move, session.host)))) {
      unsettled.remove(session);
    } else {
      unsettled.add(session);
    }
    session.unchecked = false;
    newRivals.takeWaitingFor(session.host).stream().map(this::session).forEach(this::check);
    impediments.listed(session.host, listing);
    sightings.listed(session.host, listing);
    secondCopies.listed(session.host);
    if (session.isThroughWith(session.relist)) {
      session.relist = 0;
    }
    Reconcile news = ListingCheck.compare(ledger, session.host, listing);
    dependents.compared(
        session.host,
        listing,
        news == null && ListingCheck.isCurrent(ledger, session.host, listing));
    if (news != null) {
      correct(session, Entry.newBuilder().setReconcile(news));
    } else if (ListingCheck.orphans(ledger, session.host, listing) instanceof Abort abort) {
      correct(session, Entry.newBuilder().setAbort(abort));
    } else if (ListingCheck.changedDisks(ledger, session.host, listing)
        instanceof Reconcile record) {
      correct(session, Entry.newBuilder().setReconcile(record));
    }
  }

  private void correct(Session session, Entry.Builder entry) {
    session.reconciling = true;
    outbox.submit(
        entry,
        (_, _) -> {
          session.reconciling = false;
          // A definition that has run there puts the one on its VM's own host in doubt.
          for (String vm : entry.getReconcile().getShutOff().getRanAsStraysList()) {
            definers.of(vm).stream().map(this::session).forEach(this::check);
          }
          toCheck.add(session);
        });
  }
}
