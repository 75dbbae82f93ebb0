package org.accrete.formats;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.hdf5.Hdf5Splits;
import org.accrete.formats.hdf5.TreeFormatPreset;
import org.accrete.formats.parquet.ParquetSplits;
import org.accrete.formats.text.TextDialect;
import org.accrete.formats.text.TextSplits;

/** The values of a directive's {@code format} option. */
enum FileFormat {
  FACTS,
  CSV,
  CONSISTENT_TREES,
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

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  List<FileSplit> splits(Path file, FileDirective directive, long inputBytes) {
    return switch (this) {
      case FACTS -> TextSplits.of(file, directive, TextDialect.facts(directive), inputBytes);
      case CSV -> TextSplits.of(file, directive, TextDialect.csv(directive), inputBytes);
      case CONSISTENT_TREES ->
          TextSplits.of(file, directive, TextDialect.consistentTrees(), inputBytes);
      case HDF5, SUBLINK, GALACTICUS -> hdf5(file, directive).orElseThrow().splits();
      case PARQUET -> ParquetSplits.of(file, directive, inputBytes);
    };
  }

  /** Whether the file is like a chunk with no rows, in which codes write none of the datasets. */
  boolean lacksEveryColumn(Path file, FileDirective directive) {
    return hdf5(file, directive).filter(Hdf5Splits::lacksEveryColumn).isPresent();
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
