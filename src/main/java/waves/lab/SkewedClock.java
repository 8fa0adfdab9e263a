package waves.lab;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;
import waves.net.ProcessClock;

/**
 * Clocks that a properties file skews: {@code rate} is how fast both run, and {@code offset_s} is
 * added to the wall clock. A rise in the offset also makes the monotonic clock jump; a fall does
 * not, since that clock never goes back.
 */
public final class SkewedClock implements ProcessClock {
  private static final double REREAD_S = 0.2;

  private final Path skewFile;
  private final LongSupplier nanos;
  private final long startNanos;
  private double readAtS = -REREAD_S;
  private double rate = 1;
  private double offsetS;
  private double driftAtReadS;
  private double jumpedS;

  /** The file need not exist yet. */
  public SkewedClock(Path skewFile) {
    this(skewFile, System::nanoTime);
  }

  SkewedClock(Path skewFile, LongSupplier nanos) {
    this.skewFile = skewFile;
    this.nanos = nanos;
    this.startNanos = nanos.getAsLong();
  }

  @Override
  public synchronized double nowS() {
    double trueS = trueS();
    return trueS + driftS(trueS) + jumpedS;
  }

  @Override
  public synchronized long epochMs() {
    return System.currentTimeMillis() + Math.round((driftS(trueS()) + offsetS) * 1e3);
  }

  private double trueS() {
    return (nanos.getAsLong() - startNanos) / 1e9;
  }

  private double driftS(double trueS) {
    double driftS = driftAtReadS + (trueS - readAtS) * (rate - 1);
    if (trueS - readAtS >= REREAD_S) {
      driftAtReadS = driftS;
      readAtS = trueS;
      reread();
    }
    return driftS;
  }

  private void reread() {
    Properties skew = new Properties();
    try (Reader reader = Files.newBufferedReader(skewFile)) {
      skew.load(reader);
      double nextRate = Double.parseDouble(skew.getProperty("rate", "1"));
      double nextOffsetS = Double.parseDouble(skew.getProperty("offset_s", "0"));
      if (nextRate < 0 || !Double.isFinite(nextRate + nextOffsetS)) {
        throw new NumberFormatException("rate " + nextRate + ", offset_s " + nextOffsetS);
      }
      jumpedS += Math.max(0, nextOffsetS - offsetS);
      offsetS = nextOffsetS;
      rate = nextRate;
    } catch (NoSuchFileException e) {
      offsetS = 0;
      rate = 1;
    } catch (IOException | IllegalArgumentException e) {
      LoggerFactory.getLogger(SkewedClock.class).warn("ignoring {}: {}", skewFile, e.toString());
    }
  }
}
