package waves.control.guests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import waves.control.proto.ImageUse;
import waves.control.proto.ImageUse.Verdict;
import waves.control.proto.OpenFile;

/** Makes and combines the verdicts on whether any guest needs an image. */
public final class ImageUses {
  public static final ImageUse FREE = ImageUse.newBuilder().setVerdict(Verdict.FREE).build();

  private ImageUses() {}

  public static ImageUse used(String by) {
    return ImageUse.newBuilder().setVerdict(Verdict.USED).setReason(by).build();
  }

  public static ImageUse unknown(String why) {
    return ImageUse.newBuilder().setVerdict(Verdict.UNKNOWN).setReason(why).build();
  }

  public static boolean isFree(ImageUse use) {
    return use.getVerdict() == Verdict.FREE;
  }

  public static boolean isUsed(ImageUse use) {
    return use.getVerdict() == Verdict.USED;
  }

  /** An image is used if either witness has found a user, and free only if both say so. */
  public static ImageUse both(ImageUse first, ImageUse second) {
    return isFree(first) || (isUsed(second) && !isUsed(first)) ? second : first;
  }

  /** The {@link OpenFile#getKey key} under which listings and the log have a path or a URL. */
  public static long keyOf(String path) {
    return Hashing.farmHashFingerprint64().hashString(path, UTF_8).asLong();
  }
}
