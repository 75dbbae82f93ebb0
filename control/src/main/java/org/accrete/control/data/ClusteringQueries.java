package org.accrete.control.data;

import org.accrete.control.state.LoadEntry;

/** Runs a load's clustering as a query, so that it is scheduled and recovered like any other. */
public interface ClusteringQueries {
  /** Returns the query's id. Its answers will have the names of the load's relations. */
  long startClustering(LoadEntry load);

  /** Cancels the load's query, if it is running. */
  void stopClustering(LoadEntry load);
}
