package waves.agent.sflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.site.Addresses.key;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.flows.FlowKey;
import waves.control.flows.FlowSamples;
import waves.net.Address;
import waves.site.Addresses;

/** The datagrams are laid out here from the specification, with none of the product's code. */
class DatagramTest {
  private static final String MACS = "020000000002" + "020000000001";
  private static final String IPV4 = "4500" + "00".repeat(10) + "0a000001" + "0a000002";
  private static final String IPV6 =
      "60" + "00".repeat(7) + "fd" + "00".repeat(14) + "01" + "fd" + "00".repeat(14) + "02";
  private static final String FRAME = MACS + "0800" + IPV4;
  private static final FlowSamples SAMPLE = sample("10.0.0.1", "10.0.0.2");
  private static final String COUNTERS = words(2) + opaque(words(1, 5, 0));
  private static final String MIXED =
      datagram(
          compact(2, header(1, FRAME)),
          COUNTERS,
          expanded(0, header(1, MACS + "88a8000a" + "81000014" + "86dd" + IPV6)));

  @Test
  void bothFormsOfSampleAreReadPastTagsAndUnknownRecords() throws ProtocolException {
    assertThat(read(MIXED)).containsExactly(SAMPLE, sample("fd00::1", "fd00::2"));
  }

  @Test
  void anAgentsAddressMayBeOfAnyType() throws ProtocolException {
    String rest = words(0, 1, 2, 1) + compact(2, header(1, FRAME));
    assertThat(read(words(5, 0) + rest)).containsExactly(SAMPLE);
    assertThat(read(words(5, 2, 0, 0, 0, 1) + rest)).containsExactly(SAMPLE);
  }

  @Test
  void structuresMayBeLongerThanIsKnownOrAVendorsOwn() throws ProtocolException {
    String longer = words(1) + opaque(words(1, 1000, 4) + opaque(FRAME) + words(7, 7));
    String vendors = words(4413 << 12 | 1) + opaque("abcdef");
    assertThat(read(datagram(vendors, compact(2, longer)))).containsExactly(SAMPLE);
  }

  @Test
  void packetsThatTheSwitchDroppedAreNoTraffic() throws ProtocolException {
    assertThat(read(datagram(compact(0x40000001, header(1, FRAME)), expanded(1, header(1, FRAME)))))
        .isEmpty();
  }

  @Test
  void aPacketWithSomeAddressesMissingKeepsTheOthers() throws ProtocolException {
    assertThat(read(datagram(compact(2, header(1, MACS + "0800" + "4500")))))
        .containsExactly(sample("", ""));
    assertThat(read(datagram(compact(2, header(11, IPV4)))).getFirst().key())
        .isEqualTo(new FlowKey(Addresses.NONE, key("10.0.0.1"), Addresses.NONE, key("10.0.0.2")));
  }

  @Test
  void anotherVersionOrAnyCutIsRefusedWhole() {
    assertThatThrownBy(() -> read(words(4) + MIXED.substring(8))).hasMessageContaining("version");
    for (int length = 0; length < MIXED.length(); length += 2) {
      String cut = MIXED.substring(0, length);
      assertThatThrownBy(() -> read(cut)).isInstanceOf(ProtocolException.class);
    }
  }

  @Test
  void damagedDatagramsAreRefusedOrGiveSoundSamples() {
    var random = new Random(1);
    int[] extremes = {0, 1, 3, -1, -4, Integer.MAX_VALUE, Integer.MIN_VALUE, 0x81008100};
    byte[] sound = HexFormat.of().parseHex(MIXED);
    int refused = 0;
    for (int trial = 0; trial < 200_000; trial++) {
      ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(sound, sound.length + random.nextInt(8)));
      for (int blows = 1 + random.nextInt(4); blows > 0; blows--) {
        if (random.nextBoolean()) {
          bytes.put(random.nextInt(sound.length), (byte) random.nextInt());
        } else {
          bytes.putInt(4 * random.nextInt(sound.length / 4), extremes[random.nextInt(8)]);
        }
      }
      try {
        assertThat(Datagram.read(bytes))
            .hasSizeLessThanOrEqualTo(3)
            .allMatch(one -> one.bytes() >= 0 && Float.isFinite((float) one.bytes()));
      } catch (ProtocolException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(20_000, 180_000);
  }

  @Test
  void theCollectorCountsBadDatagramsAndLeavesOutSpellsOfSilence() throws IOException {
    double[] arrivalsS = {0, 2, 500, 503};
    var arrivals = new AtomicInteger();
    var loopback = new Address("127.0.0.1", 0);
    try (var collector = new SflowCollector(loopback, () -> arrivalsS[arrivals.getAndIncrement()]);
        var socket = new DatagramSocket()) {
      String good = datagram(compact(2, header(1, FRAME)));
      for (String hex : List.of(good, "", good, "00000005ff", good, good)) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        var to = new Address(loopback.host(), collector.port());
        socket.send(new DatagramPacket(bytes, bytes.length, to.resolve()));
      }
      await().until(() -> arrivals.get() == arrivalsS.length);
      assertThat(collector.take())
          .isEqualTo(new SflowCollector.Batch(List.of(SAMPLE, SAMPLE), 5, 2));
    }
  }

  @Test
  void aSenderIsKnownByTheOwnerOfItsSocket(@TempDir Path root) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("proc/self")).resolve("status"),
        "Name:\tjava\nUid:\t990\t990\n");
    Files.writeString(
        Files.createDirectories(root.resolve("proc/net")).resolve("udp"),
        """
        sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid
        1: 0100007F:0001 0100007F:18C7 01 0:0 00:0 0 0
        2: 00000000:0002 00000000:0000 07 0:0 00:0 0 990
        3: 0100007F:0003 0100007F:18C7 01 0:0 00:0 0 1000
        4: 0200007F:0001 0100007F:18C7 01 0:0 00:0 0 1000
        """);
    var senders = new Senders(root);

    assertThat(List.of(1, 2, 3, 4))
        .filteredOn(port -> senders.test(new InetSocketAddress("127.0.0.1", port)))
        .containsExactly(1, 2);
    assertThat(senders.test(new InetSocketAddress("127.0.0.2", 1))).isFalse();
  }

  @Test
  void samplesFromAProcessThatIsNotTheSwitchAreNotBelieved() throws IOException {
    var heard = new AtomicInteger();
    try (var collector =
            new SflowCollector(new Address("127.0.0.1", 0), heard::getAndIncrement, _ -> false);
        var stranger = new DatagramSocket()) {
      byte[] bytes = HexFormat.of().parseHex(datagram(compact(2, header(1, FRAME))));
      var packet =
          new DatagramPacket(
              bytes, bytes.length, new Address("127.0.0.1", collector.port()).resolve());
      stranger.send(packet);
      await().until(() -> collector.take().badDatagrams() == 1);

      assertThat(heard).as("a stranger's datagrams that counted").hasValue(0);
    }
  }

  private static List<FlowSamples> read(String hex) throws ProtocolException {
    return Datagram.read(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }

  /** One in 500 packets, of 1,000 bytes. */
  private static FlowSamples sample(String from, String to) {
    var key = new FlowKey(key("02:00:00:00:00:01"), key(from), key("02:00:00:00:00:02"), key(to));
    return new FlowSamples(key, 1, 500_000);
  }

  private static String datagram(String... samples) {
    return words(5, 1, 0x7f000001, 0, 1, 1000, samples.length) + String.join("", samples);
  }

  private static String compact(int output, String header) {
    return words(1) + opaque(words(9, 3, 500, 4500, 0, 3, output) + records(header));
  }

  private static String expanded(int outputFormat, String header) {
    return words(3) + opaque(words(9, 0, 3, 500, 4500, 0, 0, 3, outputFormat, 2) + records(header));
  }

  /** The header, after a record of the switch's VLANs. */
  private static String records(String header) {
    return words(2, 1001) + opaque(words(10, 0, 10, 0)) + header;
  }

  private static String header(int protocol, String packet) {
    return words(1) + opaque(words(protocol, 1000, 4) + opaque(packet));
  }

  private static String opaque(String hex) {
    return words(hex.length() / 2) + hex + "0".repeat(Math.floorMod(-hex.length(), 8));
  }

  private static String words(int... words) {
    List<String> hex = new ArrayList<>();
    Arrays.stream(words).forEach(word -> hex.add(HexFormat.of().toHexDigits(word)));
    return String.join("", hex);
  }
}
