package org.accrete.formats.hdf5;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;

/** A Galacticus file gives its times as redshifts or as expansion factors. Each gives the other. */
final class ExpansionFactors {
  private static final String REDSHIFT = "redshift";
  private static final String FACTOR = "expansionFactor";

  private ExpansionFactors() {}

  /**
   * The directive's splits, from a function that cuts a file of these datasets for any directive.
   */
  static List<FileSplit> splits(
      FileDirective directive,
      List<String> datasets,
      Function<FileDirective, List<FileSplit>> cut) {
    boolean hasFactor = datasets.contains(FACTOR);
    List<String> wanted = new ArrayList<>(directive.wantedColumns());
    String stored = hasFactor ? FACTOR : REDSHIFT;
    int[] computed = columnsLike(wanted, hasFactor ? REDSHIFT : FACTOR).toArray();
    if (hasFactor == datasets.contains(REDSHIFT)
        || computed.length == 0
        || Arrays.stream(computed)
            .anyMatch(column -> directive.schema().types().get(column) != Type.FLOAT)) {
      return cut.apply(directive);
    }
    if (directive.option("nan").isPresent()
        && !directive.option("nan").equals(DeclaredColumn.SKIP)) {
      throw directive.error(
          "nan cannot replace values of " + wanted.get(computed[0]) + ", which is computed",
          "Say nan=\"skip\", or read " + stored + " instead.");
    }
    IntStream.concat(columnsLike(wanted, stored), Arrays.stream(computed))
        .forEach(column -> wanted.set(column, stored));
    Map<String, String> options = new HashMap<>(directive.options());
    options.put("columns", String.join(":", wanted));
    DoubleUnaryOperator convert =
        hasFactor ? factor -> 1 / factor - 1 : redshift -> 1 / (1 + redshift);
    return cut.apply(new FileDirective(directive.schema(), options)).stream()
        .map(split ->
            split.map(block -> {
              for (int column : computed) {
                long[] values = block.columns()[column];
                for (int row = 0; row < block.rows(); row++) {
                  values[row] =
                      Values.ofFloat(convert.applyAsDouble(Double.longBitsToDouble(values[row])));
                }
              }
              return block;
            }))
        .toList();
  }

  private static IntStream columnsLike(List<String> wanted, String name) {
    return IntStream.range(0, wanted.size())
        .filter(column -> ColumnNames.plain(wanted.get(column)).equals(ColumnNames.plain(name)));
  }
}
