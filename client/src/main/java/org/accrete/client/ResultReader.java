package org.accrete.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.OutputInfo;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;

/** The rows of one output relation, as they stand in an answer or in a snapshot. */
public final class ResultReader {
  private final ClusterConnection connection;
  private final String path;
  private final OutputInfo output;

  /** The path ends where a page's own parameters can be added. */
  ResultReader(ClusterConnection connection, String path, OutputInfo output) {
    this.connection = connection;
    this.path = path;
    this.output = output;
  }

  /**
   * Hands over every row, in any order and from several threads. Returns only if together they have
   * the count and the digest that the cluster announced.
   */
  public void read(Consumer<RowBlock> blocks, ProgressListener progress) {
    int limit = OutputInfo.PAGE_ROWS;
    int pages = Math.toIntExact(Math.ceilDiv(output.rows(), limit));
    if (pages > 1) {
      connection.discoverNodes();
    }
    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    ParallelJobs.forEach(
        pages,
        ParallelJobs.threads(),
        page -> {
          long end = Math.min(output.rows(), (page + 1L) * limit);
          for (long from = (long) page * limit; from < end; ) {
            ApiRequest request = ApiRequest.get(path + "from=" + from + "&limit=" + (end - from));
            RowBlock block =
                RowBlock.decode(connection.call(request.asCostly(), page), new SymbolDictionary());
            digest.addAndGet(Digest.of(block));
            blocks.accept(block);
            long soFar = rows.addAndGet(block.rows());
            progress.update(soFar, (double) soFar / output.rows());
            // The count below reports a page that was empty too soon.
            from = block.rows() == 0 ? end : from + block.rows();
          }
        });
    if (rows.get() != output.rows() || !Digest.format(digest.get()).equals(output.digest())) {
      throw new ClusterError(
          ErrorResponse.Kind.FAILED,
          "received %d rows with digest %s, but the cluster announced %d with %s. Fetch them again."
              .formatted(rows.get(), Digest.format(digest.get()), output.rows(), output.digest()));
    }
  }
}
