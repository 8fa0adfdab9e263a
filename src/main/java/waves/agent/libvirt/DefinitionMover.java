package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.LateEdits;
import waves.site.Json;

/**
 * Moves a domain's stored definition, so that at most one host would ever start it.
 *
 * <p>The destination stores it before the copy, without autostart. The source gives up its
 * autostart before the destination can confirm. Whichever the log leaves the guest with then
 * {@linkplain #keep keeps} it, and the other {@linkplain #drop drops} it. Meanwhile each bears a
 * {@link Label}, which is all that a rebooted host knows.
 */
record DefinitionMover(Libvirt libvirt) {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionMover.class);

  /** How a definition came to be part of a move. */
  enum Origin {
    /** It is the source's. */
    SENT,
    /** The attempt brought it here. */
    BROUGHT,
    /**
     * It stands in for a transient guest's until the outcome. libvirt deletes the TPM state of a
     * transient domain whose arrival fails, though the source still uses that.
     */
    STAND_IN,
    /**
     * The destination already had one for this guest, or somebody has started the guest from it. So
     * it stays whatever the outcome.
     */
    FOUND,
    /**
     * The attempt left the guest here, but its copy was gone by then. Autostart stays off until the
     * guest runs here, and the leader says that it belongs here.
     */
    WITHHELD
  }

  /**
   * The text of {@link Mark#MOVE}.
   *
   * @param owed what is to be turned on if the guest stays here
   * @param digest of the definition that was sent from here, or empty
   * @param resumed whether the guest has run here since it arrived
   * @param flash the {@linkplain waves.agent.disk.Nvram#pack UEFI variables} that have arrived,
   *     {@linkplain FlashKey encrypted}, while its NVRAM may lack them. The definition has a {@link
   *     Fence} meanwhile
   */
  record Label(
      long attempt,
      Origin origin,
      Autostart owed,
      String digest,
      boolean resumed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String flash) {
    Label(long attempt, Origin origin, Autostart owed, String digest, boolean resumed) {
      this(attempt, origin, owed, digest, resumed, null);
    }

    static final long ANY_ATTEMPT = -1;

    /** No definition has this digest, so the source's then counts as edited. */
    private static final String STARTED = "started";

    /** The first release's mark had no text, and said only that autostart was on. */
    static final Label BLANK =
        new Label(ANY_ATTEMPT, Origin.SENT, new Autostart(true, false), "", false);

    /** A copy that has arrived and never run is owed nothing yet. */
    boolean owesAutostart() {
      return owed.starts() && (origin == Origin.SENT || resumed);
    }

    /** It came with a guest that is not known to have run here. */
    boolean isUnused() {
      return !resumed && origin != Origin.SENT && origin != Origin.WITHHELD;
    }

    /** It goes if its attempt leaves the guest on the other host. */
    boolean mayBeDropped() {
      return origin == Origin.SENT
          ? !digest.isEmpty() && !digest.equals(STARTED)
          : isUnused() && origin != Origin.FOUND;
    }

    private Label started() {
      return origin == Origin.SENT
          ? new Label(attempt, origin, owed, STARTED, false)
          : new Label(attempt, Origin.FOUND, owed, "", false, flash);
    }

    /** Whether somebody has copied it here, with its definition, from the attempt's other host. */
    boolean isOtherHosts(Ending ending) {
      return ending == Ending.LEFT
          ? origin == Origin.BROUGHT || origin == Origin.STAND_IN
          : origin == Origin.SENT && attempt != ANY_ATTEMPT;
    }

    boolean isOf(long other) {
      return attempt == other || attempt == ANY_ATTEMPT;
    }
  }

  Definition read(Domain domain) throws IOException {
    List<String> checkpoints = new Checkpoints(libvirt).read(domain);
    DomainSnapshots found = DomainSnapshots.read(libvirt, domain);
    DomainSnapshots snapshots = found.records().isEmpty() ? null : found;
    return libvirt.isStored(domain)
        ? new Definition(xml(domain), Autostart.of(libvirt, domain), checkpoints, snapshots)
        : new Definition("", Autostart.OFF, checkpoints, snapshots);
  }

  Optional<Label> label(Domain domain) throws IOException {
    String text = libvirt.isStored(domain) ? Mark.MOVE.read(libvirt, domain).orElse(null) : null;
    return text == null
        ? Optional.empty()
        : Optional.of(text.isEmpty() ? Label.BLANK : Json.MAPPER.readValue(text, Label.class));
  }

  /** At the source, before the copy. It spares most guests a write to disk in their pause. */
  void announce(Domain domain, long attempt) throws IOException {
    if (libvirt.isStored(domain)) {
      relabel(domain, sent(attempt, xml(domain), Autostart.OFF));
    }
  }

  /** At the source, once the guest is stopped: no boot will start it here. */
  void release(Domain domain, long attempt, Definition definition, StatePlaces places)
      throws IOException {
    if (definition.xml().isEmpty()) {
      return;
    }
    Label label = sent(attempt, definition.xml(), definition.autostart());
    if (!label(domain).equals(Optional.of(label))) {
      relabel(domain, label);
    }
    if (label.owed().starts()) {
      label.owed().turn(libvirt, domain, false);
      // libvirt does not sync the removal of the link. On ext4 and XFS any other sync covers that.
      if (places.maySyncDefinitions()) {
        places.syncDefinitions();
      } else {
        relabel(domain, label);
      }
    }
  }

  /** Whether the domain has a stored definition that no earlier attempt has merely left behind. */
  boolean isHostsOwn(Domain domain) throws IOException {
    return libvirt.isStored(domain)
        && label(domain)
            .filter(label -> label.origin() != Origin.FOUND && label.origin() != Origin.WITHHELD)
            .isEmpty();
  }

  /** At the destination, before the commit. */
  void store(Element xml, Label wanted) throws IOException {
    String label = Json.MAPPER.writeValueAsString(wanted);
    if (wanted.flash() != null) {
      Fence.UNWRITTEN_NVRAM.addTo(xml);
    }
    try {
      var _ = libvirt.define(Mark.MOVE.printWith(xml, label));
    } catch (Refused e) {
      String why = "this host cannot store the guest's definition: " + e.getMessage();
      throw e.code == Refused.SYSTEM_ERROR
          ? new IOException(why, e)
          : new GuestRefusedException(why);
    }
  }

  /** Stores what came to the first release's agent, with that release's mark if any. */
  void inherit(String xml, boolean resumed) throws IOException {
    Domain domain = libvirt.define(xml);
    if (resumed && label(domain).isPresent()) {
      keep(domain, Label.BLANK.owed());
    }
  }

  void noteResumed(Domain domain, long attempt) throws IOException {
    Label label = label(domain).filter(found -> found.isOf(attempt)).orElse(null);
    if (label != null && !label.resumed()) {
      relabel(domain, new Label(attempt, label.origin(), label.owed(), "", true, label.flash()));
    }
  }

  /** The NVRAM has the variables that arrived, or later ones, so the guest may be started. */
  void noteNvramWritten(Domain domain) throws IOException {
    if (label(domain).orElse(null) instanceof Label label && label.flash() != null) {
      relabel(
          domain,
          new Label(
              label.attempt(), label.origin(), label.owed(), label.digest(), label.resumed()));
    }
  }

  /** Somebody's start may be a cold move, after which no other host has a definition. */
  void noteStarted(Domain domain) throws IOException {
    Label label = label(domain).orElse(null);
    if (label != null) {
      relabel(domain, label.started());
    }
  }

  void withhold(Domain domain, long attempt, Autostart owed) throws IOException {
    relabel(domain, new Label(attempt, Origin.WITHHELD, owed, "", false));
  }

  Optional<Autostart> withheld(Domain domain) throws IOException {
    return label(domain).filter(label -> label.origin() == Origin.WITHHELD).map(Label::owed);
  }

  /** The guest is this host's. A stand-in stays too, for the caller to undefine. */
  void keep(Domain domain, Autostart owed) throws IOException {
    if (!libvirt.isStored(domain)) {
      return;
    }
    Label label = label(domain).orElse(null);

    owed.turn(libvirt, domain, true);
    if (label != null) {
      relabel(domain, null);
    }
  }

  /**
   * At a source whose copy is gone: passes on what has been changed since the handover, and then
   * leaves the definition for {@link #drop}. One that was replaced whole has lost its label.
   */
  void forwardEdit(Domain domain, long attempt, LateEdits.Courier courier) throws IOException {
    Definition now = read(domain);
    Label label = label(domain).orElse(null);
    if (now.xml().isEmpty()
        || (label != null && label.attempt() != attempt)
        || (label != null
            && label.digest().equals(DomainDescription.digest(now.xml()))
            && !now.autostart().starts())) {
      return;
    }
    now.autostart().turn(libvirt, domain, false);
    courier.deliver(Json.MAPPER.writeValueAsBytes(now));
    relabel(domain, sent(attempt, now.xml(), Autostart.OFF));
  }

  /** At the destination. Autostart can only have been turned on, since the source's was off. */
  void takeEdit(Domain domain, Element xml, Autostart turnedOn) throws IOException {
    Optional<String> label = Mark.MOVE.read(libvirt, domain);
    var _ =
        libvirt.define(label.isPresent() ? Mark.MOVE.printWith(xml, label.get()) : Xml.print(xml));
    turnedOn.turn(libvirt, domain, true);
  }

  /** Empty for a transient domain. */
  String digest(Domain domain) throws IOException {
    return libvirt.isStored(domain) ? DomainDescription.digest(xml(domain)) : "";
  }

  /** Takes a definition that is about to be undefined. */
  interface Keeper {
    void keep(String vm, long attempt, String xml) throws IOException;
  }

  /** The guest is another host's. What is in use, or holds an edit that has not moved, stays. */
  void drop(Domain domain, long attempt, Ending ending, Keeper keeper) throws IOException {
    Label label = label(domain).filter(found -> found.isOf(attempt)).orElse(null);
    if (label != null && label.isOtherHosts(ending)) {
      relabel(domain, null);
    } else if (label != null && !domain.isActive()) {
      boolean edited =
          !label.digest().isEmpty()
              && !label.digest().equals(DomainDescription.digest(xml(domain)));
      if (label.origin() == Origin.SENT && Autostart.of(libvirt, domain).starts()) {
        LOG.warn("autostart was turned on after the stop, and has not moved vm={}", domain.name());
      }
      if (label.origin() != Origin.FOUND && !edited) {
        keeper.keep(domain.name(), attempt, xml(domain));
        libvirt.undefine(domain);
        return;
      } else if (label.origin() != Origin.FOUND) { // It may have been turned on since the stop.
        Autostart.of(libvirt, domain).turn(libvirt, domain, false);
      }
      relabel(domain, null);
    }
    if (libvirt.isStored(domain)) {
      LOG.warn(
          "left a definition that is in use, was edited, or is not this move's vm={} attempt={}",
          domain.name(),
          attempt);
    }
  }

  private static Label sent(long attempt, String xml, Autostart owed) {
    return new Label(attempt, Origin.SENT, owed, DomainDescription.digest(xml), false);
  }

  /** Null removes the label. The fence goes in the same step as the variables that it guards. */
  void relabel(Domain domain, @Nullable Label label) throws IOException {
    String text = label == null ? null : Json.MAPPER.writeValueAsString(label);
    if ((label == null || (label.flash() == null && label.origin() != Origin.SENT))
        && label(domain).map(Label::flash).isPresent()) {
      String stored = libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_INACTIVE);
      Element open = Xml.parse(Mark.strip(stored));
      var _ = libvirt.define(text == null ? Xml.print(open) : Mark.MOVE.printWith(open, text));
    } else {
      Mark.MOVE.write(libvirt, domain, text);
    }
  }

  private String xml(Domain domain) throws IOException {
    return Mark.strip(
        libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_INACTIVE | Libvirt.XML_MIGRATABLE));
  }
}
