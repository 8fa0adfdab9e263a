package waves.cli.common;

import com.google.common.base.CharMatcher;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import waves.site.Json;

/** A command's result on standard output, in words or as JSON. */
public final class Output {
  @Spec(Spec.Target.MIXEE)
  public CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  public boolean json;

  /** More values will follow, so each takes one line. */
  public boolean oneLine;

  public void print(Object value, Consumer<PrintWriter> words) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.print((oneLine ? Json.MAPPER.valueToTree(value).toString() : Json.pretty(value)) + "\n");
    } else {
      out.print(text(words));
    }
    out.flush();
  }

  /** The words, with nothing in them that could steer a terminal: guests name themselves. */
  public static String text(Consumer<PrintWriter> words) {
    var text = new StringWriter();
    words.accept(new PrintWriter(text));
    return CharMatcher.javaIsoControl()
        .and(CharMatcher.isNot('\n'))
        .replaceFrom(text.toString(), '?');
  }
}
