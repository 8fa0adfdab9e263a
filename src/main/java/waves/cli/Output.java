package waves.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import waves.site.Json;

/** A command's result on standard output, in words or as JSON. */
final class Output {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  void print(Object value, Consumer<PrintWriter> words) {
    PrintWriter out = spec.commandLine().getOut();
    out.print(json ? Json.pretty(value) + "\n" : text(words));
    out.flush();
  }

  /** The words, with nothing in them that could steer a terminal: guests name themselves. */
  static String text(Consumer<PrintWriter> words) {
    var text = new StringWriter();
    words.accept(new PrintWriter(text));
    return text.toString().replaceAll("[\\p{Cc}&&[^\\n]]", "?");
  }
}
