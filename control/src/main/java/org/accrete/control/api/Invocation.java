package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.accrete.core.wire.Tag;

/**
 * A query's options as its user gave them. Linking has already written them into the program, so no
 * answer depends on these. They are kept to be shown, and to run the query again.
 *
 * @param library the program's name in the library, or empty if it is the user's own
 * @param source the text before it was linked, or empty if it is long or the library's
 * @param facts all that came with the query, as a program would write them; none if they are many
 * @param factRows by relation, how many rows came with the query
 * @param revision the {@link #REVISION} of the release that took the query, or 0 if that is unknown
 */
public record Invocation(
    @Tag(1) String library,
    @Tag(2) String source,
    @Tag(3) List<String> datasets,
    @Tag(4) Map<String, String> use,
    @Tag(5) Map<String, String> parameters,
    @Tag(6) List<String> only,
    @Tag(7) List<String> facts,
    @Tag(8) Map<String, Long> factRows,
    @Tag(9) int revision) {
  /** Rises with each release that corrects answers. */
  public static final int REVISION = 1;

  /** A query that was given more keeps only the number of its rows. */
  public static final int MOST_FACT_VALUES = 4_000;

  public static final Invocation NONE =
      new Invocation("", "", List.of(), Map.of(), Map.of(), List.of(), List.of(), Map.of(), 0);

  /** The same options, with other names for their data sets. */
  Invocation renaming(UnaryOperator<String> rename) {
    Map<String, String> chosen = new TreeMap<>(use);
    chosen.replaceAll((_, dataset) -> rename.apply(dataset));
    return new Invocation(
        library,
        source,
        datasets.stream().map(rename).toList(),
        chosen,
        parameters,
        only,
        facts,
        factRows,
        revision);
  }

  /** Whether {@link #facts} says everything that came with the query. */
  public boolean listsEveryFact() {
    return !factRows.containsValue(0L)
        && factRows.values().stream().mapToLong(Long::longValue).sum() == facts.size();
  }
}
