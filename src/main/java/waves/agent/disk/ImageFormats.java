package waves.agent.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Tells the format of a backing image that no header states, by the marks that libvirt goes by. */
public final class ImageFormats {
  private static final int MARKED_BYTES = 512;

  private record Mark(int offset, String bytes, String format) {}

  /** The first that matches counts. */
  private static final List<Mark> MARKS =
      List.of(
          new Mark(0, "QFI\u00fb\0\0\0\1", "qcow"),
          new Mark(0, "QFI\u00fb", "qcow2"),
          new Mark(0, "QED\0", "qed"),
          new Mark(0, "KDMV", "vmdk"),
          new Mark(0, "COWD", "vmdk"),
          new Mark(0, "# Disk DescriptorFile", "vmdk"),
          new Mark(0, "conectix", "vpc"),
          new Mark(0, "vhdxfile", "vhdx"),
          new Mark(64, "\u007f\u0010\u00da\u00be", "vdi"),
          new Mark(0, "WithoutFreeSpace", "parallels"),
          new Mark(0, "WithouFreSpacExt", "parallels"),
          new Mark(0, "Bochs Virtual HD Image", "bochs"),
          new Mark(0, "#!/bin/sh\n#V2.0 Format\n", "cloop"),
          new Mark(0, "OOOM", "cow"),
          new Mark(0, "LUKS\u00ba\u00be", "luks"));

  private ImageFormats() {}

  public static String probe(Path image) throws IOException {
    try (var file = Files.newInputStream(image)) {
      var start = new String(file.readNBytes(MARKED_BYTES), ISO_8859_1);
      return MARKS.stream()
          .filter(mark -> start.startsWith(mark.bytes, mark.offset))
          .map(Mark::format)
          .findFirst()
          .orElse("raw");
    }
  }
}
