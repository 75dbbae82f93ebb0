package org.accrete.formats.hdf5;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;

/**
 * Tells a chunk with no rows from a file that keeps its rows in another place, or under other
 * names. Both lack every column. A chunk's data must all be known to belong to other tables.
 */
public final class EmptyChunks {
  /** The groups in which simulations and halo finders keep their tables. */
  private static final Pattern TABLE_GROUP =
      Pattern.compile(
          "/(?:PartType\\d|\\w+Particles|Group|Subhalo|FOF|IDs|Tree\\w+|Subhalo\\w+)(?:/.*)?");

  private static final Pattern SETTINGS =
      Pattern.compile(
          "(?i)/(?:Header|Parameters|Config|Units|Cosmology)/.*|.*__table_column_meta__");

  private EmptyChunks() {}

  /**
   * Why a file that lacks every column cannot count as empty, if it cannot.
   *
   * @param full the input's files that have the columns
   */
  public static Optional<InputError> objection(Hdf5Splits file, Stream<Hdf5Splits> full) {
    Set<String> groups = file.using(Hdf5Paths::groupsOfColumns);
    List<String> unexplained = new ArrayList<>(file.using(Hdf5Paths::rowsOfDatasets).keySet());
    unexplained.removeIf(SETTINGS.asMatchPredicate());
    if (groups.stream().allMatch(TABLE_GROUP.asMatchPredicate())
        && unexplained.stream().anyMatch(TABLE_GROUP.asMatchPredicate())) {
      unexplained.removeIf(dataset -> !isInAny(groups, dataset));
    }
    full.takeWhile(_ -> !unexplained.isEmpty())
        .forEachOrdered(each -> unexplained.removeAll(otherTables(each, groups)));
    return unexplained.stream()
        .findFirst()
        .map(dataset ->
            new InputError(
                file.path().toString(),
                "it has none of the datasets of %s, but holds other data, such as %s"
                    .formatted(file.directive().schema().relation(), FileErrors.excerpt(dataset)),
                "If it has rows in another layout, read it with an .input of its own, with group or"
                    + " columns. If it has none, leave it out of the pattern."));
  }

  /** The datasets that lie outside the columns' groups, or have another length. */
  private static Set<String> otherTables(Hdf5Splits full, Set<String> groups) {
    long rows = full.using(paths -> paths.columns().getFirst().rows());
    Map<String, Long> datasets = full.using(Hdf5Paths::rowsOfDatasets);
    Set<String> others = new HashSet<>();
    datasets.forEach((dataset, length) -> {
      if (length != rows || groups.stream().noneMatch(parentOf(dataset)::equalsIgnoreCase)) {
        others.add(dataset);
      }
    });
    return others;
  }

  private static boolean isInAny(Set<String> groups, String dataset) {
    return groups.stream().anyMatch(group -> dataset.startsWith(group + "/"));
  }

  private static String parentOf(String dataset) {
    return dataset.substring(0, dataset.lastIndexOf('/'));
  }
}
