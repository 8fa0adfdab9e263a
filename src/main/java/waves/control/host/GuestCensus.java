package waves.control.host;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.guests.AgentRevision;
import waves.control.guests.PausedGuests;
import waves.control.proto.Grant;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.site.Framing;

/** Keeps the leader told of what the hypervisor really holds, and is silent while that stands. */
final class GuestCensus {
  private static final double LIST_EVERY_S = 20;
  private static final double SILENT_AFTER_S = 5;

  /** By then the rest of a group runs too, and one listing does for all. */
  private static final double AFTER_MOVE_S = 0.2;

  private static final double RESEND_S = 0.5;
  private static final double LONGEST_RESEND_S = 4;

  private final long incarnation;
  private final HostEffects effects;
  private final ResumePrograms programs;

  private long finished;
  private long finishedWhenAsked;
  private long relist;
  private long relistWhenAsked;
  private boolean asking;
  private boolean asksForRead;
  private boolean stirred;
  private Set<String> glanced = Set.of();
  private double dueAtS;
  private List<String> withheld = List.of();
  private Listing facts = Listing.getDefaultInstance();
  private boolean factsChanged;

  private Listing latest = Listing.getDefaultInstance();
  private long acknowledged;
  private double sendAtS;
  private int unanswered;

  GuestCensus(long incarnation, HostEffects effects, ResumePrograms programs, double nowS) {
    this.programs = programs;
    this.incarnation = incarnation;
    this.effects = effects;
    dueAtS = nowS;
    sendAtS = nowS;
  }

  void attemptFinished(double nowS) {
    finished++;
    listSoon(nowS);
  }

  /** A listing that is being made will have the news anyway. */
  void listSoon(double nowS) {
    if (!asking) {
      dueAtS = Math.min(dueAtS, nowS + AFTER_MOVE_S);
    }
  }

  /** A listing that is being made may have missed the change, so another follows it. */
  void glanced(Set<String> names, Set<String> moving, double nowS) {
    Set<String> listed = latest.getGuestsList().stream().map(Guest::getVm).collect(toSet());
    // A listing may have caught a guest in mid-start, before it had a name here.
    Set<String> fresh = Sets.difference(names, glanced);
    glanced = names;
    Set<String> caught =
        latest.getGuestsList().stream()
            .filter(guest -> !PausedGuests.isInService(guest))
            .map(Guest::getVm)
            .filter(fresh::contains)
            .collect(toSet());
    if (asking
        || !moving.containsAll(Sets.union(caught, Sets.symmetricDifference(names, listed)))) {
      stirred = true;
      dueAtS = asking ? dueAtS : nowS;
    }
  }

  void withheld(Set<String> vms, double nowS) {
    withheld = vms.stream().sorted().toList();
    if (!withheld.equals(latest.getWithheldList())) {
      listSoon(nowS);
    }
  }

  void granted(Grant grant, double nowS) {
    acknowledged = grant.getListingSeq();
    sendAtS = Math.min(sendAtS, nowS + RESEND_S);
    unanswered = 0;
    if (grant.getRelist() != 0 && grant.getRelist() != relist) {
      relist = grant.getRelist();
      // A read waits for it.
      dueAtS = asking ? dueAtS : nowS;
    }
  }

  /** Whether the leader has asked for the listing that is being made. */
  boolean asksForRead() {
    return asksForRead;
  }

  private boolean isUpToDate() {
    return finished == finishedWhenAsked && relist == relistWhenAsked && !stirred;
  }

  private boolean hasProgramNews() {
    return !latest.getProgramsList().equals(programs.results());
  }

  void listed(@Nullable List<Guest> guests, Listing hostFacts, double nowS) {
    factsChanged |= !facts.equals(hostFacts);
    facts = hostFacts;
    asking = false;
    double againS = guests == null ? SILENT_AFTER_S : LIST_EVERY_S;
    dueAtS = isUpToDate() ? nowS + againS : nowS;
    publish(guests, nowS);
  }

  private void publish(@Nullable List<Guest> guests, double nowS) {
    List<Guest> all = guests == null ? List.of() : guests;
    List<Guest> known = all.stream().filter(guest -> !guest.getShutOff()).toList();
    List<Guest> shutOff = all.stream().filter(Guest::getShutOff).toList();
    if (latest.getSeq() == 0
        || latest.getAnswered() != (guests != null)
        || latest.getFinished() != finishedWhenAsked
        || latest.getRelist() != relistWhenAsked
        || !latest.getGuestsList().equals(known)
        || !latest.getShutOffGuestsList().equals(shutOff)
        || !latest.getWithheldList().equals(withheld)
        || factsChanged
        || hasProgramNews()) {
      factsChanged = false;
      latest =
          facts.toBuilder()
              .setIncarnation(incarnation)
              .setSeq(latest.getSeq() + 1)
              .setFinished(finishedWhenAsked)
              .setRelist(relistWhenAsked)
              .setStreamFormat(Framing.STREAM_FORMAT)
              .setAgentRevision(AgentRevision.CURRENT)
              .setTellsStorage(true)
              .setAnswered(guests != null)
              .addAllGuests(known)
              .addAllShutOffGuests(shutOff)
              .clearShutOff()
              .addAllShutOff(
                  Stream.concat(facts.getShutOffList().stream(), shutOff.stream().map(Guest::getVm))
                      .distinct()
                      .sorted()
                      .toList())
              .addAllWithheld(withheld)
              .addAllPrograms(programs.results())
              .build();
      sendAtS = nowS;
    }
  }

  /** Asks the hypervisor if it is time, and returns a listing that the leader should be sent. */
  @Nullable Listing advance(double nowS) {
    if (nowS >= dueAtS && asking) {
      dueAtS = Side.NEVER;
      publish(null, nowS);
    } else if (nowS >= dueAtS) {
      asking = true;
      stirred = false;
      finishedWhenAsked = finished;
      asksForRead = relistWhenAsked != relist;
      relistWhenAsked = relist;
      dueAtS = nowS + SILENT_AFTER_S;
      effects.list();
    }
    if (acknowledged >= latest.getSeq() || nowS < sendAtS) {
      return null;
    }
    // A leader that is slow to answer has too many listings already.
    sendAtS = nowS + Math.min(LONGEST_RESEND_S, RESEND_S * Math.max(1, unanswered++));
    return latest;
  }

  /** Whether the leader holds the last listing, and the next is only a matter of routine. */
  boolean settled() {
    return !asking
        && latest.getAnswered()
        && acknowledged >= latest.getSeq()
        && isUpToDate()
        && !hasProgramNews();
  }

  double wakeAtS() {
    return acknowledged < latest.getSeq() ? Math.min(sendAtS, dueAtS) : dueAtS;
  }
}
