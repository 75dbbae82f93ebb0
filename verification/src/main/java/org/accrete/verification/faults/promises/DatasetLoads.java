package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.verification.faults.history.Event.Loaded;
import org.accrete.verification.faults.history.History;

/** The loads into one data set, which its analyst made one after another. */
record DatasetLoads(String dataset, List<Loaded> loads) {
  static Map<String, DatasetLoads> of(History history) {
    Map<String, DatasetLoads> all = new TreeMap<>();
    history
        .all(Loaded.class)
        .collect(Collectors.groupingBy(Loaded::dataset))
        .forEach((dataset, loads) -> all.put(dataset, new DatasetLoads(dataset, loads)));
    return all;
  }

  static long rows(DatasetInfo dataset) {
    return dataset.relations().stream().mapToLong(DatasetInfo.Stored::loadedRows).sum();
  }

  long acknowledgedBy(long time) {
    return acknowledged().filter(load -> load.ended() < time).mapToLong(Loaded::rows).sum();
  }

  /** Whether some of the first loads that succeeded and had begun by then add up to this. */
  boolean couldShow(long rows, long time) {
    long sum = 0;
    for (Loaded load : acknowledged().filter(each -> each.begun() <= time).toList()) {
      sum += load.rows();
      if (sum == rows) {
        return true;
      }
    }
    return false;
  }

  private Stream<Loaded> acknowledged() {
    return loads.stream().filter(Loaded::acknowledged);
  }
}
