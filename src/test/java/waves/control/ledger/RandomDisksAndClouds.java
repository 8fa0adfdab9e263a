package waves.control.ledger;

import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.RandomEntries.HOSTS;
import static waves.control.ledger.RandomEntries.VMS;

import java.util.List;
import java.util.function.Consumer;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.BookingChanges;
import waves.control.proto.CloudChanges;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.Inventory;
import waves.control.proto.ProgramRun;
import waves.control.proto.Reconcile;
import waves.control.proto.Request;
import waves.control.proto.Seeding;
import waves.control.proto.SteerDrain;
import waves.control.proto.Transfer;
import waves.control.proto.VmSpec;
import waves.planner.work.Goal;

/** The part of {@link RandomEntries} that draws disks, clouds, eras, windows and checks. */
record RandomDisksAndClouds(RandomEntries dice, Ledger ledger) {
  private static final List<String> STORES = List.of("", "", "sa", "sb");
  private static final List<String> WITH_DISKS = List.of("vm0", "vm3");
  private static final List<String> IN_CLOUD = List.of("vm0", "vm1");

  void draw(Entry.Builder entry) {
    dice.any(
            List.<Consumer<Entry.Builder>>of(
                this::seeding,
                this::seeding,
                this::seeding,
                this::bookings,
                this::bookings,
                this::cloud,
                this::era,
                this::listing,
                this::listing,
                this::command))
        .accept(entry);
  }

  /** Adds to an entry of another kind. */
  void widen(Entry.Builder entry) {
    if (entry.getCommand().hasSurvey()) {
      widen(entry.getCommandBuilder().getSurveyBuilder(), entry.getEpochMs());
    } else if (entry.getCommand().getEvacuate().hasInventory()) {
      widen(
          entry.getCommandBuilder().getEvacuateBuilder().getInventoryBuilder(), entry.getEpochMs());
    } else if (entry.getCommand().hasDrain()) {
      entry
          .getCommandBuilder()
          .getDrainBuilder()
          .setWithinS(dice.any(List.of(0, 0, 300)))
          .setRunner(dice.any(List.of("", "", "ann@one", "bob@two")));
    } else if (entry.hasJoined()) {
      entry
          .getJoinedBuilder()
          .getJoinBuilder()
          .setNonce(entry.getEpochMs())
          .setChecksGuests(dice.oneIn(2));
    } else if (entry.hasSettle()) {
      entry
          .getSettleBuilder()
          .getAttemptsBuilder(0)
          .setCheckPassed(dice.oneIn(2))
          .setCheckFailure(dice.oneIn(4) ? "drawn" : "");
    } else if (entry.hasAdmit()) {
      entry
          .getAdmitBuilder()
          .getMovesBuilderList()
          .forEach(move -> move.setDestination(destination(move.getVm())));
    }
  }

  private void widen(Inventory.Builder files, long epochMs) {
    files
        .addStoresBuilder()
        .setName("sa")
        .setHall("a")
        .addRacks(dice.oneIn(6) ? "rack1" : "rack0")
        .setMovesTo(dice.oneIn(6) ? "" : "sb");
    files.addStoresBuilder().setName("sb").setHall("b").addRacks("rack0").setMovesTo("sa");
    files.getLimitsBuilder().setMaxFailedChecks(dice.any(List.of(0, 1)));
    if (dice.oneIn(3)) {
      files.clearMoreToHalls();
    }
    for (VmSpec.Builder vm : files.getVmsBuilderList()) {
      if (dice.oneIn(10)) {
        vm.getNotBeforeBuilder().setAfterS(20);
      } else if (dice.oneIn(10)) {
        vm.getNotAfterBuilder().setAfterS(900);
      } else if (dice.oneIn(20)) {
        vm.getNotAfterBuilder().setAtEpochMs(epochMs + 900_000);
      }
    }
  }

  /** Where the VM's seed or booking is, or else a host that suits its goal. */
  private String destination(String vm) {
    if (ledger.transfers().seedOf(vm) instanceof Transfer seed) {
      return seed.getDestination();
    } else if (ledger.bookings().openOf(vm) instanceof Booking booking) {
      return booking.getDestination();
    }
    return ledger.fleet().find(vm) instanceof VmState known
            && ledger.diskRules().goal(known) instanceof Goal goal
        ? dice.any(goal.halls()) + dice.any(List.of(1, 1, 2, 3))
        : dice.any(HOSTS);
  }

  private void seeding(Entry.Builder entry) {
    String vm = dice.any(WITH_DISKS);
    Seeding.Builder record = entry.getSeedingBuilder();
    record.addOpensBuilder().setVm(vm).setDestination(destination(vm));
    for (Transfer seed : ledger.transfers().all()) {
      if (seed.getEnded()) {
        record
            .addClearedBuilder()
            .setTransfer(seed.getId())
            .setHost(dice.oneIn(2) ? seed.getSource() : seed.getDestination());
      } else if (dice.oneIn(8)) {
        record.addEndsBuilder().setTransfer(seed.getId()).setReason("drawn");
      } else {
        record
            .addNotesBuilder()
            .setTransfer(seed.getId())
            .setSeeded(!dice.oneIn(4))
            .setMoreWireBytes(1);
      }
    }
  }

  private void bookings(Entry.Builder entry) {
    String vm = dice.any(dice.oneIn(2) ? VMS : IN_CLOUD);
    BookingChanges.Builder record = entry.getBookingsBuilder();
    record.addOpensBuilder().setVm(vm).setDestination(destination(vm));
    for (Booking booking : ledger.bookings().all()) {
      record.addSettled(booking.getId());
      if (dice.oneIn(6)) {
        record.addWithdrawalsBuilder().setBooking(booking.getId()).setReason("drawn");
      }
    }
  }

  private void cloud(Entry.Builder entry) {
    CloudChanges.Builder rows = entry.getCloudBuilder();
    String host = dice.any(List.of("a3", "b3"));
    if (dice.oneIn(2)) {
      rows.addDeletedVms(dice.any(IN_CLOUD)).addDeletedHosts(host);
    } else if (dice.oneIn(3)) {
      rows.addHostsBuilder()
          .setName(host)
          .setMemoryBytes(2 * GIB)
          .setVcpus(8)
          .setClosed(dice.oneIn(3) ? "drawn" : "");
    } else {
      rows.addVmsBuilder()
          .setName(dice.any(IN_CLOUD))
          .setMemoryBytes(GIB)
          .setVcpus(1)
          .setHost(dice.any(HOSTS))
          .setStopped(dice.oneIn(4))
          .setTask(dice.oneIn(4) ? "drawn" : "");
    }
  }

  private void era(Entry.Builder entry) {
    List<Attempt> doubted = ledger.attempts().all().stream().filter(Attempt::getDoubted).toList();
    if (doubted.isEmpty()) {
      entry
          .getDisksBuilder()
          .putGenerations("s1", dice.any(List.of(1L, 2L)))
          .setBeginsEra(dice.oneIn(3));
    } else {
      entry
          .getRulingBuilder()
          .setAttempt(dice.any(doubted).getId())
          .setAtDestination(dice.oneIn(2));
    }
  }

  private void listing(Entry.Builder entry) {
    String vm = dice.any(WITH_DISKS);
    String host =
        ledger.fleet().find(vm) instanceof VmState known ? known.host().name() : dice.any(HOSTS);
    Reconcile.Builder record =
        entry
            .getReconcileBuilder()
            .setHost(host)
            .setIncarnation(ledger.agent(host).getIncarnation())
            .setFinished(ledger.agent(host).getSettled())
            .addAllSeen(ledger.fleet().residents(host));
    Guest.Builder guest = record.addImagesBuilder().setVm(vm);
    for (String disk : dice.oneIn(4) ? List.of("vda", "vdb") : List.of("vda")) {
      guest
          .addDisksBuilder()
          .setName(disk)
          .setSizeBytes(GIB)
          .setDataBytes(GIB)
          .setStore(dice.any(STORES));
    }
    if (ledger.transfers().seedOf(vm) != null && !dice.oneIn(6)) {
      record.clearImages();
    }
    record.addDisksBuilder().setVm(vm).addDiskServers(dice.any(List.of("192.0.2.1", "192.0.2.2")));
    if (dice.oneIn(2)) {
      WITH_DISKS.stream()
          .filter(_ -> !dice.oneIn(3))
          .forEach(owner ->
              record
                  .getSetAsideBuilder()
                  .addImagesBuilder()
                  .setVm(owner)
                  .setPath("/" + owner)
                  .setAttempt(dice.any(List.of(1, 1, 2))));
    }
  }

  private void command(Entry.Builder entry) {
    Command.Builder command =
        entry.getCommandBuilder().setId("at" + entry.getEpochMs()).setUser("ops");
    List<String> drained =
        ledger.fleet().all().stream()
            .filter(vm -> vm.observed().getJourneysCount() > 0)
            .map(VmState::name)
            .toList();
    List<String> out = List.copyOf(ledger.fleet().hostDrains().out());
    List<String> named = ledger.fleet().hostDrains().all().stream().map(Request::getName).toList();
    if (!drained.isEmpty() && dice.oneIn(2)) {
      command.getMoveBuilder().addVms(dice.any(drained)).setBack(true);
    } else if (!out.isEmpty() && dice.oneIn(4)) {
      command.getSteerDrainBuilder().setDone(dice.any(out));
    } else if (!out.isEmpty() && dice.oneIn(4)) {
      program(command.getSteerDrainBuilder(), dice.any(out));
    } else if (!named.isEmpty() && dice.oneIn(3)) {
      SteerDrain.Builder steer = command.getSteerDrainBuilder().setName(dice.any(named));
      steer.setEnd(true).setSendBack(!steer.getName().startsWith("return-"));
    } else if (dice.oneIn(3)) {
      command.getSteerDrainBuilder().setRetry(dice.any(VMS));
    } else if (dice.oneIn(6)) {
      command.getLeaveBuilder().addHosts("a1").setUndo(dice.oneIn(3));
    } else if (dice.oneIn(2)) {
      command.setSetPreparing(!dice.oneIn(3));
    } else if (dice.oneIn(2)) {
      command.getDeleteSetAsideBuilder().setEverything(true);
    } else {
      command.getDeleteSetAsideBuilder().addVms(dice.any(WITH_DISKS));
    }
  }

  private void program(SteerDrain.Builder steer, String host) {
    ledger.fleet().hostDrains().havingOut(host).forEach(drain -> steer.setName(drain.getName()));
    var run = ProgramRun.newBuilder().setHost(host).setId("run").setRunner("ann@one");
    if (dice.oneIn(3)) {
      steer.getProgramFailedBuilder().setHost(host).setStatus(1);
    } else if (ledger.fleet().hostDrains().runOn(host) == null) {
      steer.setProgramStarts(run);
    } else {
      steer.setProgramEnded(run);
    }
  }
}
