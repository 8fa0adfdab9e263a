package waves.planner.model;

import waves.site.Framing;
import waves.site.Link;
import waves.site.Site;

/**
 * The one conversion between guests' memory and bytes on the wire.
 *
 * @param memoryPerWireByte what is left of a byte after the {@link Framing}
 */
public record Encoding(double memoryPerWireByte) {

  /** For a move that uses the links between the halls in proportion to their capacity. */
  public static Encoding of(Site site) {
    return new Encoding(site.payloadShare());
  }

  public static Encoding of(Link link) {
    return new Encoding(link.payloadShare());
  }

  public MemoryRate memory(WireRate rate) {
    return new MemoryRate(rate.bytesPerS() * memoryPerWireByte);
  }

  public MemoryBytes memory(WireBytes amount) {
    return new MemoryBytes(amount.bytes() * memoryPerWireByte);
  }

  public WireRate wire(MemoryRate rate) {
    return new WireRate(rate.bytesPerS() / memoryPerWireByte);
  }

  public WireBytes wire(MemoryBytes amount) {
    return new WireBytes(amount.bytes() / memoryPerWireByte);
  }
}
