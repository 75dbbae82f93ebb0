package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Rewrite;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** What the partitions' owners have reported of a merge. Only the first report of each counts. */
final class MergingTable {
  private final Set<Integer> awaited;
  private final List<Part> parts = new ArrayList<>();
  private Statistics statistics = Statistics.EMPTY;

  MergingTable(Rewrite merge, Catalogue state) {
    awaited = new TreeSet<>(merge.runsByPartition(state).keySet());
  }

  boolean awaitsOne() {
    return awaited.size() == 1;
  }

  /** Says whether that was the last partition. */
  boolean add(LeaderRequest.RecordMerge report) {
    if (!awaited.remove(report.partition())) {
      return false;
    }
    parts.addAll(report.parts());
    statistics = statistics.plus(report.statistics());
    return awaited.isEmpty();
  }

  List<Part> parts() {
    return parts.stream().sorted(Comparator.comparingInt(Part::partition)).toList();
  }

  Statistics statistics() {
    return statistics;
  }
}
