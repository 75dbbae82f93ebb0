package org.accrete.control.state;

/** What the catalogue's bytes are charged to. Of several that hold one table, the first pays. */
public enum Account {
  DATASETS,
  /** Cached indexes, which belong to nobody. */
  INDEXES,
  OPEN_LOADS,
  RUNNING_QUERIES,
  ENDED_QUERIES,
  /** Snapshots, committed loads, running refreshes, and the receipts of what began any work. */
  REQUESTS,
  /** The reports of ended refreshes. */
  REPORTS,
  /** The receipts of all other changes, and of refusals. */
  RECEIPTS,
  SPENT_REQUESTS,
  BACKUPS,
  /** Tables that nothing owns any more, and that a query or a backup still reads. */
  INPUTS,
  /** The cluster's own records, and the stages, which are admitted by the size of their plans. */
  CLUSTER
}
