package org.accrete.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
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
    return create(file, schema, options, Map::of);
  }

  /** The same, with metadata, which is asked for only if the format has a place for it. */
  public static RowWriter create(
      Path file,
      RelationSchema schema,
      Map<String, String> options,
      Supplier<Map<String, String>> metadata)
      throws IOException {
    FileDirective directive = new FileDirective(schema, options);
    return new RowWriter(file, out -> encoder(out, file, directive, metadata));
  }

  /** Writes text to a stream, such as standard output. */
  public static RowEncoder text(
      OutputStream out, RelationSchema schema, Map<String, String> options) throws IOException {
    return new TextEncoder(
        out, schema.columns(), TextDialect.facts(new FileDirective(schema, options)), false);
  }

  private static RowEncoder encoder(
      OutputStream out, Path file, FileDirective directive, Supplier<Map<String, String>> metadata)
      throws IOException {
    RelationSchema schema = directive.schema();
    boolean gzipped = directive.flag("compress", file.toString().endsWith(".gz"));
    FileFormat format = FileFormat.of(file, directive);
    return switch (format) {
      case FACTS -> new TextEncoder(out, schema.columns(), TextDialect.facts(directive), gzipped);
      case CSV -> new TextEncoder(out, schema.columns(), TextDialect.csv(directive), gzipped);
      case PARQUET -> new ParquetEncoder(out, directive, metadata.get());
      default ->
          throw directive.error(
              "results cannot be written as " + format.label(), "Choose facts, csv or parquet.");
    };
  }
}
