package org.accrete.verification.simulator.promises;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.verification.reference.Value;

/** Says briefly how two sets of rows differ. */
final class RowDiff {
  private static final int SHOWN = 5;

  private RowDiff() {}

  static String between(Collection<List<Value>> expected, Collection<List<Value>> found) {
    return "expected %d rows and found %d; missing %s; surplus %s"
        .formatted(expected.size(), found.size(), only(expected, found), only(found, expected));
  }

  private static List<List<Value>> only(Collection<List<Value>> in, Collection<List<Value>> notIn) {
    Set<List<Value>> excluded = new HashSet<>(notIn);
    return in.stream().filter(row -> !excluded.contains(row)).limit(SHOWN).toList();
  }
}
