package org.accrete.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.RowEncoder;
import org.accrete.formats.parquet.ParquetEncoder;
import org.accrete.formats.text.TextDialect;
import org.accrete.formats.text.TextEncoder;

/** Writes the file of an {@code .output}. */
public final class OutputFiles {
  private OutputFiles() {}

  /** Starts a file, in the format that the directive's options or else its name ask for. */
  public static RowWriter create(Path file, RelationSchema schema, Map<String, String> options)
      throws IOException {
    FileDirective directive = new FileDirective(schema, options);
    return new RowWriter(file, out -> encoder(out, file, directive));
  }

  /** Writes text to a stream, such as standard output. */
  public static RowEncoder text(
      OutputStream out, RelationSchema schema, Map<String, String> options) throws IOException {
    return new TextEncoder(
        out, schema.columns(), TextDialect.facts(new FileDirective(schema, options)), false);
  }

  private static RowEncoder encoder(OutputStream out, Path file, FileDirective directive)
      throws IOException {
    RelationSchema schema = directive.schema();
    boolean gzipped = directive.flag("compress", file.toString().endsWith(".gz"));
    FileFormat format = FileFormat.of(file, directive);
    return switch (format) {
      case FACTS -> new TextEncoder(out, schema.columns(), TextDialect.facts(directive), gzipped);
      case CSV -> new TextEncoder(out, schema.columns(), TextDialect.csv(directive), gzipped);
      case PARQUET -> new ParquetEncoder(out, directive);
      default ->
          throw directive.error(
              "results cannot be written as " + format.label(), "Choose facts, csv or parquet.");
    };
  }
}
