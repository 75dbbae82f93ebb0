package org.accrete.control.data;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;

/** Clusters rows by a query, so that the work is scheduled and recovered like any other. */
public interface ClusteringQueries {
  /**
   * Some tables that are to become one segment of a relation.
   *
   * @param rest the relation's other segments
   * @param removed the tombstones of those tables
   * @param key the column that its owner chose
   */
  record Job(
      String relation,
      List<Long> tables,
      List<Long> rest,
      List<Long> removed,
      Optional<Integer> key) {}

  /** Returns the query's id. Its answer will have the name of the relation. */
  long startClustering(Caller owner, String title, Job job);

  /** Cancels the query, if it is running. */
  void stopClustering(long query);
}
