package waves.scheduler;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import waves.control.proto.FlowSummary;
import waves.control.proto.Grant;
import waves.control.proto.Guest;
import waves.control.proto.GuestDefinition;
import waves.control.proto.GuestState;
import waves.control.proto.Join;
import waves.control.proto.Listing;
import waves.control.proto.Members;
import waves.control.proto.Probed;
import waves.control.proto.Sampled;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.Connection;
import waves.net.DialPriority;
import waves.net.Identity;
import waves.net.PackedDefinitions;
import waves.net.Redialer;
import waves.planner.model.Writes;
import waves.site.Vm;

/** An agent that joins, lists its guests and answers samples. It reaches no other host. */
public final class IdleAgent implements Connection.Listener<ToAgent, ToScheduler>, AutoCloseable {
  public static final Writes WRITES = new Writes(2e6, 1e9);

  private final long nonce = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final Set<Connection<ToScheduler>> open = ConcurrentHashMap.newKeySet();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final List<Guest> guests;
  private final List<Redialer> dialers;
  private volatile Members news = Members.getDefaultInstance();
  private volatile boolean hung;
  private long listings;
  private long relist;
  private volatile long follows;
  private volatile long incarnation;

  public IdleAgent(LocalCluster cluster, String host, List<Vm> vms) throws IOException {
    guests =
        vms.stream()
            .map(vm ->
                Guest.newBuilder()
                    .setVm(vm.name())
                    .setState(GuestState.RUNNING)
                    .setMemoryBytes(vm.memoryBytes())
                    .setVcpus(vm.vcpus())
                    .addAddresses(mac(vm.name()))
                    .build())
            .toList();
    SSLContext context = cluster.credentials(Identity.agent(host)).context(_ -> true);
    var handler = Connection.handler(ToAgent.parser(), this);
    dialers =
        cluster.file.schedulers().stream()
            .map(to -> Redialer.start(context, null, to.agent(), handler, DialPriority.IDLE))
            .toList();
    Thread.startVirtualThread(this::join);
  }

  /** As a scheduler last told them. */
  public Map<String, String> members() {
    return news.getAddressesMap();
  }

  /** All that any scheduler has told it of, which is what a real agent goes by. */
  public Set<String> revoked() {
    return Set.copyOf(revoked);
  }

  /** From now on its hypervisor gives no listing. */
  public void hang() {
    hung = true;
  }

  /** Reports that its switch has sampled this flow for a minute. */
  public void sampled(String from, String to, float bytesPerS) {
    var summary = FlowSummary.newBuilder().setWatchedS(60);
    guests.forEach(guest -> summary.addGuestsBuilder().setVm(guest.getVm()).setWatchedS(60));
    summary
        .addFlowsBuilder()
        .setFromMac(mac(from))
        .setToMac(mac(to))
        .setBytes(60 * bytesPerS)
        .setSamples(10_000);
    open.forEach(connection -> connection.send(ToScheduler.newBuilder().setFlows(summary).build()));
  }

  /** Reports these definitions, and no others, to every scheduler that it has reached. */
  public void define(GuestDefinition... definitions) throws IOException {
    var report =
        ToScheduler.newBuilder().setDefinitions(PackedDefinitions.pack(List.of(definitions)));
    open.forEach(connection -> connection.send(report.build()));
  }

  private static long mac(String vm) {
    return Integer.toUnsignedLong(vm.hashCode());
  }

  @Override
  public void opened(Connection<ToScheduler> connection) {
    open.add(connection);
  }

  @Override
  public void received(Connection<ToScheduler> connection, ToAgent message) {
    if (message.hasWelcome() && message.getWelcome().getNonce() == nonce) {
      incarnation = message.getWelcome().getIncarnation();
    } else if (message.hasWelcome()) {
      follows = message.getWelcome().getIncarnation();
    } else if (message.hasGrant() && incarnation > 0) {
      list(connection, message.getGrant());
    } else if (message.hasMembers()) {
      news = message.getMembers();
      revoked.addAll(message.getMembers().getRevokedEpochMsMap().keySet());
    } else if (message.hasTimeOfDay()) {
      var time = message.getTimeOfDay().toBuilder().setEpochMs(System.currentTimeMillis());
      connection.send(ToScheduler.newBuilder().setTimeOfDay(time).build());
    } else if (message.hasProbe()) {
      var probed = Probed.newBuilder().setId(message.getProbe().getId());
      message.getProbe().getAddressesList().forEach(_ -> probed.addErrors("Connection refused"));
      connection.send(ToScheduler.newBuilder().setProbed(probed).build());
    } else if (message.hasSample()) {
      double windowS = message.getSample().getWindowS();
      var sampled = Sampled.newBuilder().setVm(message.getSample().getVm()).setWindowS(windowS);
      connection.send(
          ToScheduler.newBuilder()
              .setSampled(sampled.setDirtyBytes(WRITES.dirtyAfter(windowS)))
              .build());
    }
  }

  @Override
  public void closed(Connection<ToScheduler> connection, IOException cause) {
    open.remove(connection);
  }

  @Override
  public void close() {
    incarnation = -1;
    dialers.forEach(Redialer::close);
  }

  private synchronized void list(Connection<ToScheduler> connection, Grant grant) {
    if (grant.getListingSeq() == 0 || grant.getRelist() != relist) {
      relist = grant.getRelist();
      var listing =
          Listing.newBuilder().setTellsStorage(true).setIncarnation(incarnation).setSeq(++listings);
      listing.setRelist(relist).setAnswered(!hung).addAllGuests(guests);
      connection.send(ToScheduler.newBuilder().setListing(listing).build());
    }
  }

  private void join() {
    while (incarnation == 0) {
      var join =
          Join.newBuilder().setNonce(nonce).setFollows(follows).putAddresses("*", "127.0.0.1:1");
      open.forEach(connection -> connection.send(ToScheduler.newBuilder().setJoin(join).build()));
      LockSupport.parkNanos(250_000_000);
    }
  }
}
