package org.accrete.runtime.port;

import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.AnswerFile;

/** What the leader asks of its node for small queries. Safe for any thread. */
public interface FusedQueries {
  /** For a cluster that runs every query in stages. */
  FusedQueries NONE =
      new FusedQueries() {
        @Override
        public int budgetRows() {
          return 0;
        }

        @Override
        public long newId() {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<FusedOutcome> run(
            NodeId node, FusedOrder.Plan plan, FusedOrder order) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<DurablePart> publish(
            AnswerFile file, long table, int partition, int ordinal) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<DurablePart> copyTo(
            NodeId node, AnswerFile file, long table, int partition, int ordinal) {
          throw new UnsupportedOperationException();
        }
      };

  /** How many stored rows a small query may read. If none, no query is small. */
  int budgetRows();

  /** A number that no process has given before. */
  long newId();

  /**
   * Has a node make the attempt. The order or its outcome may be lost, so the caller must cancel a
   * future that it has waited for long enough.
   */
  CompletableFuture<FusedOutcome> run(NodeId node, FusedOrder.Plan plan, FusedOrder order);

  /** Writes the file as a part of an open table, and syncs it on two hosts. */
  CompletableFuture<DurablePart> publish(AnswerFile file, long table, int partition, int ordinal);

  /** Has one more node sync the same part, unless that node is down. */
  CompletableFuture<DurablePart> copyTo(
      NodeId node, AnswerFile file, long table, int partition, int ordinal);
}
