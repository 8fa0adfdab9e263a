package waves.agent.libvirt;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Guest;
import waves.agent.libvirt.ShutOffLabel.Stage;
import waves.agent.qemu.Polling;
import waves.agent.storage.RealPath;

/**
 * What an attempt may do to a shut-off guest's definition here, and must undo. It goes by the
 * {@link Bar}, the fence of a {@link SavedImage} and the {@link ShutOffLabel} alone, so a later
 * agent does the same, even after a power cut. model/shut_off.pml checks the order of its steps.
 */
record ShutOffCustody(Libvirt libvirt, StatePlaces state, Domain domain) {
  private static final Logger LOG = LoggerFactory.getLogger(ShutOffCustody.class);

  /** A start that the bar is about to fail makes a domain look active, so its end is awaited. */
  static Optional<ShutOffCustody> find(Libvirt libvirt, StatePlaces state, String vm)
      throws IOException {
    Optional<Domain> found = libvirt.find(vm);
    if (found.orElse(null) instanceof Domain domain && domain.isActive()) {
      Polling.await(
          Libvirt.PATIENCE, vm, "start", () -> libvirt.state(domain) != Libvirt.State.STARTING);
      found = libvirt.find(vm);
    }
    return found.map(domain -> new ShutOffCustody(libvirt, state, domain));
  }

  SavedImage image() {
    return new SavedImage(libvirt, domain, state.savedImage(domain.name()));
  }

  private Optional<Bar> barInDefinition() throws IOException {
    return Bar.in(libvirt.xml(domain, Libvirt.XML_INACTIVE));
  }

  /** An owner who defines a saved guest anew takes the bar away, but not the fence. */
  Optional<Bar> bar() throws IOException {
    Optional<Bar> bar = barInDefinition();
    return bar.isPresent() ? bar : image().fence();
  }

  Optional<ShutOffLabel> label() throws IOException {
    return ShutOffLabel.read(libvirt, domain);
  }

  Optional<ShutOffLabel> label(long attempt) throws IOException {
    return label().filter(label -> label.attempt() == attempt);
  }

  /** An arrival that has lost its label is not known to be whole. */
  Stage stage(long attempt) throws IOException {
    return label(attempt).map(ShutOffLabel::stage).orElse(Stage.RECEIVING);
  }

  boolean isBarredBy(long attempt) throws IOException {
    return bar().filter(bar -> bar.attempt() == attempt).isPresent();
  }

  /** Whether the definition has this bar, and any saved image its fence. */
  boolean isFullyBarred(Bar bar) throws IOException {
    return barInDefinition().equals(Optional.of(bar))
        && (!image().exists() || image().fence().equals(Optional.of(bar)));
  }

  /** Whether it has a process of its own, as opposed to a stand-in's. */
  boolean isStarted() throws IOException {
    return domain.isActive() && !SavedImage.isStandIn(libvirt, domain);
  }

  Guest.State classify() throws IOException {
    if (isStarted()) {
      return Guest.State.RUNNING;
    } else if (!(bar().orElse(null) instanceof Bar bar)) {
      return libvirt.hasSavedImage(domain) ? Guest.State.SAVED : Guest.State.SHUT_OFF;
    } else if (!bar.arriving()) {
      return Guest.State.STOPPED;
    } else {
      return switch (stage(bar.attempt())) {
        case SENT, RECEIVING -> Guest.State.RECEIVING;
        case WHOLE -> Guest.State.RECEIVED;
        case ORDERED -> Guest.State.STOPPED;
      };
    }
  }

  /** Once this returns nobody can start the guest here, though somebody may have just done so. */
  void raise(Bar bar) throws IOException {
    if (barInDefinition().isEmpty()) {
      bar.raise(libvirt, domain);
    }
    if (image().exists()) {
      image().raiseFence(bar);
    }
    state.syncDefinitions();
  }

  /** Gives the guest to its owner. An arrival first gives up its proof that it has never run. */
  void lift(long attempt) throws IOException {
    if (!(bar().orElse(null) instanceof Bar bar) || bar.attempt() != attempt) {
      state.syncDefinitions(); // An earlier agent may have died just before this.
      return;
    }
    if (bar.arriving()) {
      label(attempt)
          .filter(label -> !label.isIncomplete())
          .orElseThrow(() -> new IOException(domain.name() + " has not fully arrived"))
          .at(Stage.ORDERED)
          .write(libvirt, domain);
      state.syncDefinitions();
    }
    if (barInDefinition().isPresent()) {
      Bar.detach(libvirt, domain);
    }
    state.syncDefinitions();
    // Last, since a saved guest with no fence can be started, though its bar says that it cannot.
    image().liftFence();
  }

  /** The guest is this host's. */
  void keep(long attempt) throws IOException {
    lift(attempt);
    if (label(attempt).isPresent()) {
      Mark.SHUT_OFF.write(libvirt, domain, null);
    }
  }

  /**
   * The guest is another host's. A definition that somebody has taken over stays, and one that
   * holds an edit or may have been used is kept as a file.
   */
  void drop(long attempt, DefinitionMover.Keeper keeper) throws IOException {
    if (isBarredBy(attempt)) {
      try (var _ = EditStop.raise(libvirt, state.definition(domain.name()))) {
        undefine(attempt, keeper);
      }
    }
  }

  private void undefine(long attempt, DefinitionMover.Keeper keeper) throws IOException {
    boolean incomplete = classify() == Guest.State.RECEIVING;
    if (isStarted() || (!incomplete && image().exists() && image().fence().isEmpty())) {
      LOG.warn(
          "left a definition that somebody has started despite its bar vm={} attempt={}",
          domain.name(),
          attempt);
      return;
    } else if (domain.isActive()) {
      libvirt.destroy(domain);
    }
    ShutOffLabel label = label(attempt).orElse(null);
    Definition definition = new DefinitionMover(libvirt).read(domain);
    if (!isAsLabelled(definition, label)) {
      keeper.keep(domain.name(), attempt, definition.xml());
    } else if (label != null) {
      for (String file : label.files()) {
        new LibvirtFiles(libvirt).delete(RealPath.parse(file));
      }
    }
    libvirt.undefine(domain);
    state.syncDefinitions();
  }

  private static boolean isAsLabelled(Definition definition, @Nullable ShutOffLabel label) {
    return label != null
        && switch (label.stage()) {
          case RECEIVING -> true;
          case SENT, WHOLE -> label.equals(label.of(definition));
          case ORDERED -> false;
        };
  }
}
