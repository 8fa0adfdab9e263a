package waves.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import waves.site.OwnFile;
import waves.site.WholeFile;

/** A report on disk. It replaces only an earlier report. */
public final class ReportFiles {
  public static final String HTML = "report.html";
  public static final String CSV = "report.csv";

  private static final OwnFile PAGE = new OwnFile(HTML, "<title>waves</title>");
  private static final OwnFile TABLE =
      new OwnFile(CSV, "vm,state,app,affinity_group,memory_gib,from_host,to_host,");

  private ReportFiles() {}

  /** Writes both files, each in one step, and returns the page's path. */
  public static Path write(Report report, Path folder) throws IOException {
    Path page = PAGE.in(folder);
    Path table = TABLE.in(folder);
    Files.createDirectories(folder);
    ReportCsv.write(report, table);
    WholeFile.write(page, partial -> Files.write(partial, Page.of(report)));
    return page;
  }

  /** Removes an earlier run's report, which a failed run must not seem to have written. */
  public static void delete(Path folder) throws IOException {
    for (Path file : List.of(PAGE.in(folder), TABLE.in(folder))) {
      Files.deleteIfExists(file);
    }
  }
}
