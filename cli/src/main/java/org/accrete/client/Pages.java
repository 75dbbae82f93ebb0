package org.accrete.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.Problem;

/** The rows of one output relation, as they stand in an answer or in a snapshot. */
public final class Pages {
  private final Connection connection;
  private final String path;
  private final Output output;

  /** The path ends where a page's own parameters can be added. */
  Pages(Connection connection, String path, Output output) {
    this.connection = connection;
    this.path = path;
    this.output = output;
  }

  /**
   * Hands over every row, in any order and from several threads. Returns only if together they have
   * the count and the digest that the cluster announced.
   */
  public void read(Consumer<RowBlock> blocks, Meter meter) {
    int limit =
        Math.min(Output.PAGE_ROWS, RowBlock.MAX_VALUES / Math.max(1, output.columns().size()));
    int pages = Math.toIntExact(Math.ceilDiv(output.rows(), limit));
    if (pages > 1) {
      connection.survey();
    }
    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    Parallel.forEach(
        pages,
        Parallel.threads(),
        page -> {
          Request request = Request.get(path + "from=" + (long) page * limit + "&limit=" + limit);
          RowBlock block =
              RowBlock.decode(connection.call(request.asCostly(), page), new Symbols());
          digest.addAndGet(Digest.of(block));
          blocks.accept(block);
          long soFar = rows.addAndGet(block.rows());
          meter.update(soFar, (double) soFar / output.rows());
        });
    if (rows.get() != output.rows() || !Digest.format(digest.get()).equals(output.digest())) {
      throw new ClusterError(
          Problem.Kind.FAILED,
          "received %d rows with digest %s, but the cluster announced %d with %s. Fetch them again."
              .formatted(rows.get(), Digest.format(digest.get()), output.rows(), output.digest()));
    }
  }
}
