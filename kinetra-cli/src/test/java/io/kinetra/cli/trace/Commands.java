package io.kinetra.cli.trace;

import io.kinetra.cli.KinetraCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs {@code kinetra} commands in this process. */
public final class Commands {
  public record Result(int status, String out, String err) {}

  private Commands() {}

  public static Result execute(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        KinetraCommand.execute(
            new PrintWriter(out),
            new PrintWriter(err),
            Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new Result(status, out.toString(), err.toString());
  }
}
