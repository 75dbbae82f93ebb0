package org.accrete.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import org.accrete.base.rows.Heading;
import org.accrete.formats.common.Directive;
import org.accrete.formats.common.Encoder;
import org.accrete.formats.parquet.ParquetEncoder;
import org.accrete.formats.text.Dialect;
import org.accrete.formats.text.TextEncoder;

/** Writes the file of an {@code .output}. */
public final class Outputs {
  private Outputs() {}

  /** Starts a file, in the format that the directive's options or else its name ask for. */
  public static RowWriter create(Path file, Heading heading, Map<String, String> options)
      throws IOException {
    Directive directive = new Directive(heading, options);
    return new RowWriter(file, out -> encoder(out, file, directive));
  }

  /** Writes text to a stream, such as standard output. */
  public static Encoder text(OutputStream out, Heading heading, Map<String, String> options)
      throws IOException {
    return new TextEncoder(
        out, heading.columns(), Dialect.facts(new Directive(heading, options)), false);
  }

  private static Encoder encoder(OutputStream out, Path file, Directive directive)
      throws IOException {
    Heading heading = directive.heading();
    boolean gzipped = directive.flag("compress", file.toString().endsWith(".gz"));
    Format format = Format.of(file, directive);
    return switch (format) {
      case FACTS -> new TextEncoder(out, heading.columns(), Dialect.facts(directive), gzipped);
      case CSV -> new TextEncoder(out, heading.columns(), Dialect.csv(directive), gzipped);
      case PARQUET -> new ParquetEncoder(out, directive);
      default ->
          throw directive.error(
              "results cannot be written as " + format.label(), "Choose facts, csv or parquet.");
    };
  }
}
