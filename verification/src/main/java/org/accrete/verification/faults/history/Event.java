package org.accrete.verification.faults.history;

import java.util.List;
import java.util.Map;
import org.accrete.client.api.ErrorResponse;
import org.jspecify.annotations.Nullable;

/** One line of a record. Times are Unix milliseconds on the clients' one clock. */
public sealed interface Event {
  /**
   * One HTTP request to one node. Bodies that are not JSON are given by their length.
   *
   * @param target the path below {@code /api/v1/}
   * @param status 0 if no answer came, and then the reply says why
   */
  record Exchange(
      long sent,
      long answered,
      String analyst,
      String node,
      String method,
      String target,
      String request,
      int status,
      String reply)
      implements Event {}

  /** A load has ended. Its rows are counted over all its relations. */
  record Loaded(long begun, long ended, String dataset, long rows, boolean acknowledged)
      implements Event {}

  /**
   * Relations of a data set were replaced or dropped, and that was acknowledged.
   *
   * @param rows of every relation that it has afterwards
   */
  record Changed(long begun, long ended, String dataset, Map<String, Long> rows) implements Event {}

  /** A data set is about to be dropped, or a query about to be forgotten. */
  record Dropping(long at, String subject) implements Event {}

  /** A query is about to be submitted, under a name that no other has. */
  record Asked(long at, String name, String analyst, Expectation expected) implements Event {}

  /**
   * Every page of a query's outputs was read.
   *
   * @param snapshot its sequence, or absent for the answer
   * @param complete how the snapshot was labelled
   */
  record Read(
      long begun,
      long ended,
      String name,
      @Nullable Long snapshot,
      boolean complete,
      Map<String, RowSample> outputs)
      implements Event {}

  /** The client library gave up on something that concerns a query or a data set. */
  record Refused(
      long begun,
      long ended,
      Action action,
      String subject,
      ErrorResponse.Kind kind,
      String message)
      implements Event {}

  /** What a client can be refused. */
  enum Action {
    LOAD,
    SUBMIT,
    FOLLOW,
    SNAPSHOT,
    CANCEL,
    FETCH,
    DROP
  }

  /**
   * A node's process was measured from outside.
   *
   * @param bytes its resident memory that no file backs
   * @param allowed its {@code --memory}
   */
  record MemoryMeasured(long at, String node, long bytes, long allowed) implements Event {}

  /** A node's process ended, and whatever makes the faults had not ended it. */
  record Exited(long at, String node, int code) implements Event {}

  /** The run is over. Clients that had not finished their work by then are named. */
  record Finished(long at, List<String> unfinished) implements Event {}
}
