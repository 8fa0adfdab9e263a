package waves.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowKey;
import waves.control.flows.FlowSamples;
import waves.site.Addresses;
import waves.site.Flow;
import waves.site.Vm;

/**
 * What hosts' virtual switches sample of the true traffic: one in so many of the packets that their
 * guests send or receive, at random.
 *
 * @param <P> the form in which the caller wants a flow's packet
 */
public final class VirtualSwitches<P> {
  public static final int ONE_IN = 10_000;
  public static final int PACKET_BYTES = 1_000;

  private static final int IPV4_BYTES = 4;

  /** Past this mean, a count of samples is as good as normal. */
  private static final double MANY = 30;

  /** A guest's network card. */
  public static final class Card {
    public final byte[] mac;
    public final byte[] ipv4;

    /** A guest with no IPv4 address in the inventory has one that only it knows. */
    private Card(Vm vm) {
      mac = Addresses.bytes(macOf(vm.name()));
      ipv4 =
          vm.ips().stream()
              .map(Addresses::bytes)
              .filter(address -> address.length == IPV4_BYTES)
              .findFirst()
              .orElse(new byte[] {10, mac[3], mac[4], mac[5]});
    }
  }

  /** One of a guest's flows. {@code sender} is null if the guest sends it. */
  private record Stream<P>(@Nullable String sender, double samplesPerS, P packet) {}

  private final ListMultimap<String, Stream<P>> streamsByVm = ArrayListMultimap.create();

  /** {@code packet} makes a flow's packet from its sender's card and its receiver's. */
  public VirtualSwitches(World world, BiFunction<Card, Card, P> packet) {
    Map<String, Card> cards = new HashMap<>();
    if (!world.traffic().isEmpty()) {
      world.site().vms().forEach(vm -> cards.put(vm.name(), new Card(vm)));
    }
    for (Flow flow : world.traffic()) {
      Card from = cards.get(flow.from());
      Card to = cards.get(flow.to());
      if (from != null && to != null && !from.equals(to)) {
        P made = packet.apply(from, to);
        double samplesPerS = flow.bytesPerS() / PACKET_BYTES / ONE_IN;
        streamsByVm.put(flow.from(), new Stream<>(null, samplesPerS, made));
        streamsByVm.put(flow.to(), new Stream<>(flow.from(), samplesPerS, made));
      }
    }
  }

  /** With each packet as an agent's collector would read it. */
  public static VirtualSwitches<FlowKey> keyed(World world) {
    return new VirtualSwitches<>(
        world,
        (from, to) ->
            new FlowKey(
                Addresses.key(from.mac),
                Addresses.key(from.ipv4),
                Addresses.key(to.mac),
                Addresses.key(to.ipv4)));
  }

  public static FlowSamples samples(FlowKey key, long count) {
    return new FlowSamples(key, count, (double) count * ONE_IN * PACKET_BYTES);
  }

  /** The MAC address that a guest's hypervisor reports. */
  public static String macOf(String vm) {
    byte[] mac = Arrays.copyOf(Hashing.farmHashFingerprint64().hashString(vm, UTF_8).asBytes(), 6);
    mac[0] = (byte) ((mac[0] & 0xfc) | 0x02); // Unicast, and locally administered.
    return HexFormat.ofDelimiter(":").formatHex(mac);
  }

  /** Gives each packet that one switch samples in a span of time, and how many times it does. */
  public void draw(
      Set<String> guests, double spanS, RandomGenerator random, ObjLongConsumer<P> sampled) {
    for (String vm : guests) {
      for (Stream<P> stream : streamsByVm.get(vm)) {
        // A packet between two guests of one host passes its switch once.
        if (stream.sender == null || !guests.contains(stream.sender)) {
          long count = poisson(stream.samplesPerS * spanS, random);
          if (count > 0) {
            sampled.accept(stream.packet, count);
          }
        }
      }
    }
  }

  private static long poisson(double mean, RandomGenerator random) {
    if (mean > MANY) {
      return Math.round(random.nextGaussian(mean, Math.sqrt(mean)));
    }
    long count = 0;
    double chance = Math.exp(-mean);
    for (double left = random.nextDouble() - chance; left > 0 && chance > 0; left -= chance) {
      chance *= mean / (double) ++count;
    }
    return count;
  }
}
