package org.accrete.client;

import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A load's jobs, as a run of neighbours for each partition. The cluster stores neighbours together,
 * so taking the jobs in order would keep only one partition's disks busy at a time.
 */
record LoadInterleaving(int jobs, int partitions) {
  int partitionOf(int job) {
    return jobs <= partitions ? job : (int) ((long) job * partitions / jobs);
  }

  /** Each partition's first job, then each one's second, and so on. */
  int[] roundRobinOrder() {
    int[] places = new int[jobs];
    for (int job = 1; job < jobs; job++) {
      places[job] = partitionOf(job) == partitionOf(job - 1) ? places[job - 1] + 1 : 0;
    }
    return IntStream.range(0, jobs)
        .boxed()
        .sorted(Comparator.comparingInt(job -> places[job]))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
