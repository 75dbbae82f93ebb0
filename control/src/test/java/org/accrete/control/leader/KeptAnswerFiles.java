package org.accrete.control.leader;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.FusedQueries;

/** Nodes that sync each file of answers at once, and evaluate no small query. */
class KeptAnswerFiles implements FusedQueries {
  private final LeaderFixture cluster;
  private long ids;

  KeptAnswerFiles(LeaderFixture cluster) {
    this.cluster = cluster;
  }

  @Override
  public int budgetRows() {
    return 0;
  }

  @Override
  public long newId() {
    return ids++;
  }

  @Override
  public CompletableFuture<FusedOutcome> run(NodeId node, FusedOrder.Plan plan, FusedOrder order) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<DurablePart> publish(
      AnswerFile file, long table, int partition, int ordinal) {
    if (cluster.refusesAnswerFiles) {
      return CompletableFuture.failedFuture(new IOException("No space left on device"));
    }
    Part part = new Part(table, partition, ordinal, 1, file.bytes(), 0);
    cluster.answerFiles.put(part, AnswerFile.bytesOf(file.words()));
    return CompletableFuture.completedFuture(
        new DurablePart(part, cluster.state().view().placement().get(partition).holders()));
  }

  @Override
  public CompletableFuture<DurablePart> copyTo(
      NodeId node, AnswerFile file, long table, int partition, int ordinal) {
    return publish(file, table, partition, ordinal);
  }
}
