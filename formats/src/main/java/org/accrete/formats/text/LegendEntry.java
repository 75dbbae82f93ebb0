package org.accrete.formats.text;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a comment says of one field, as positions in the declaration.
 *
 * @param named the columns that it is called, as "halo mass" is called mass
 * @param mentioned those and any others among its words, such as halo
 */
record LegendEntry(Set<Integer> named, Set<Integer> mentioned) {
  static final LegendEntry NOTHING = new LegendEntry(Set.of(), Set.of());

  /** Two descriptions of one field. */
  LegendEntry and(LegendEntry other) {
    return new LegendEntry(union(named, other.named), union(mentioned, other.mentioned));
  }

  static long countNamed(List<LegendEntry> entries) {
    return entries.stream().flatMap(entry -> entry.named.stream()).distinct().count();
  }

  private static Set<Integer> union(Set<Integer> first, Set<Integer> second) {
    Set<Integer> both = new HashSet<>(first);
    both.addAll(second);
    return both;
  }
}
