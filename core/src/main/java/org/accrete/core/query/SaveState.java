package org.accrete.core.query;

/**
 * What has become of a query's outputs in the data set that is to keep them. A refresh saves only
 * when all of its queries are complete, so a complete query need not have saved anything.
 */
public enum SaveState {
  NOT_ASKED,
  PENDING,
  SAVED,
  NOT_SAVED,
  /** The query was a step of a refresh that began again, or whose report has expired. */
  UNKNOWN
}
