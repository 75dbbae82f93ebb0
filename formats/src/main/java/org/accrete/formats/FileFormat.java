package org.accrete.formats;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.hdf5.EmptyChunks;
import org.accrete.formats.hdf5.Hdf5Splits;
import org.accrete.formats.hdf5.TreeFormatPreset;
import org.accrete.formats.parquet.ParquetSplits;
import org.accrete.formats.parquet.TimeUnits;
import org.accrete.formats.text.TextColumns;
import org.accrete.formats.text.TextDialect;
import org.accrete.formats.text.TextSplits;

/** The values of a directive's {@code format} option. */
enum FileFormat {
  FACTS,
  CSV,
  CONSISTENT_TREES,
  ROCKSTAR,
  AHF,
  HDF5,
  SUBLINK,
  GALACTICUS,
  PARQUET;

  /** Text is Soufflé's unless the directive says otherwise, even in a file named {@code .csv}. */
  static FileFormat of(Path file, FileDirective directive) {
    String label = directive.option("format").orElseGet(() -> suggestedBy(file).label());
    return Arrays.stream(values())
        .filter(format -> format.label().equals(label))
        .findFirst()
        .orElseThrow(() ->
            directive.error(
                "there is no format " + label,
                "Choose from " + Arrays.stream(values()).map(FileFormat::label).toList() + "."));
  }

  /** The same for a file that exists, whose first bytes may say more than its name. */
  static FileFormat ofInput(Path file, FileDirective directive) {
    FileFormat named = of(file, directive);
    return named.isText(directive)
        ? BinarySignatures.formatOf(file, directive).orElse(named)
        : named;
  }

  boolean isText(FileDirective directive) {
    return dialect(directive).isPresent();
  }

  boolean takesColumnsInOrder(FileDirective directive) {
    return dialect(directive).filter(dialect -> !dialect.alwaysHasNames()).isPresent();
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  List<FileSplit> splits(Path file, FileDirective directive, long inputBytes, TimeUnits units) {
    return dialect(directive)
        .map(dialect -> TextSplits.of(file, directive, dialect, inputBytes))
        .or(() -> hdf5(file, directive).map(Hdf5Splits::splits))
        .orElseGet(() -> ParquetSplits.of(file, directive, inputBytes, units));
  }

  /** The names of the file's columns. Those of text with no header are empty. */
  ColumnNames columnNames(Path file, FileDirective directive) {
    return dialect(directive)
        .map(dialect -> TextColumns.of(file, directive, dialect))
        .or(() ->
            hdf5(file, directive)
                .map(each -> new ColumnNames(file, each.columnNames(), each.preset().synonyms())))
        .orElseGet(() -> new ColumnNames(file, ParquetSplits.columnNames(file)));
  }

  /** Why a file that has no values for the directive's last column may still have that column. */
  Optional<String> signOfLastColumn(Path file, FileDirective directive) {
    return dialect(directive)
        .flatMap(dialect -> TextColumns.signOfLastColumn(file, directive, dialect));
  }

  private Optional<TextDialect> dialect(FileDirective directive) {
    return switch (this) {
      case FACTS -> Optional.of(TextDialect.facts(directive));
      case CSV -> Optional.of(TextDialect.csv(directive));
      case CONSISTENT_TREES, ROCKSTAR, AHF -> Optional.of(TextDialect.haloFinder());
      case HDF5, SUBLINK, GALACTICUS, PARQUET -> Optional.empty();
    };
  }

  /**
   * Whether the file may be a piece with no rows. Codes write none of the datasets in such a chunk,
   * and pandas cannot know the types of such a part.
   */
  boolean mayBeEmptyChunk(Path file, FileDirective directive) {
    return this == PARQUET
        ? ParquetSplits.hasNoRows(file)
        : hdf5(file, directive).filter(Hdf5Splits::lacksEveryColumn).isPresent();
  }

  /** Why such a file cannot count as empty, beside the files that have the columns. */
  static Optional<InputError> objectionToEmptyChunk(
      Path file, FileDirective directive, List<Path> full) {
    return ofInput(file, directive)
        .hdf5(file, directive)
        .flatMap(chunk ->
            EmptyChunks.objection(
                chunk,
                full.stream()
                    .flatMap(each -> ofInput(each, directive).hdf5(each, directive).stream())));
  }

  /** A {@link Number}, or the bytes of a string. */
  Object attribute(Path file, FileDirective directive, String path) {
    return hdf5(file, directive)
        .orElseThrow(() ->
            directive.error(
                "@" + path + " is an attribute, and only HDF5 files have those",
                "Take it from the file's name, with @name[0]."))
        .attribute(path);
  }

  private Optional<Hdf5Splits> hdf5(Path file, FileDirective directive) {
    return switch (this) {
      case HDF5 -> Optional.of(new Hdf5Splits(file, directive, TreeFormatPreset.NONE));
      case SUBLINK -> Optional.of(new Hdf5Splits(file, directive, TreeFormatPreset.SUBLINK));
      case GALACTICUS -> Optional.of(new Hdf5Splits(file, directive, TreeFormatPreset.GALACTICUS));
      default -> Optional.empty();
    };
  }

  private static FileFormat suggestedBy(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    if (name.endsWith(".parquet")) {
      return PARQUET;
    }
    return name.endsWith(".hdf5") || name.endsWith(".h5") ? HDF5 : FACTS;
  }
}
