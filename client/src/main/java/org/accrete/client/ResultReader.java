package org.accrete.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.OutputInfo;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.IoDirective;

/** The rows of one output relation, as they stand in an answer or in a snapshot. */
public final class ResultReader {
  /**
   * A page of so few rows is cheap, so a second node is asked for it as soon as the first is late.
   */
  private static final int MOST_CHEAP_ROWS = 4_096;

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
   * Hands over every row: one block after another if the output is sorted, and otherwise in any
   * order and from several threads. Returns only if together they have the count and the digest
   * that the cluster announced.
   */
  public void read(Consumer<RowBlock> blocks, ProgressListener progress) {
    int pages = Math.toIntExact(Math.ceilDiv(output.rows(), OutputInfo.PAGE_ROWS));
    if (pages > 1) {
      connection.discoverNodes();
    }

    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    boolean isSorted = output.directives().stream().anyMatch(IoDirective::hasOrder);
    List<CompletableFuture<Boolean>> ended =
        Stream.generate(CompletableFuture<Boolean>::new).limit(pages).toList();
    ParallelJobs.forEach(
        pages,
        ParallelJobs.threads(),
        page -> {
          try {
            readPage(
                page,
                block -> {
                  digest.addAndGet(Digest.of(block));
                  if (!isSorted || page == 0 || ended.get(page - 1).join()) {
                    blocks.accept(block);
                    long soFar = rows.addAndGet(block.rows());
                    progress.update(soFar, (double) soFar / output.rows());
                  }
                });
            ended.get(page).complete(true);
          } catch (RuntimeException | Error failure) {
            ended.forEach(each -> each.complete(false));
            throw failure;
          }
        });

    if (rows.get() != output.rows() || !Digest.format(digest.get()).equals(output.digest())) {
      throw new ClusterError(
          ErrorResponse.Kind.FAILED,
          "received %d rows with digest %s, but the cluster announced %d with %s. Fetch them again."
              .formatted(rows.get(), Digest.format(digest.get()), output.rows(), output.digest()));
    }
  }

  private void readPage(int page, Consumer<RowBlock> blocks) {
    long end = Math.min(output.rows(), (page + 1L) * OutputInfo.PAGE_ROWS);
    for (long from = (long) page * OutputInfo.PAGE_ROWS; from < end; ) {
      ApiRequest request = ApiRequest.get(path + "from=" + from + "&limit=" + (end - from));
      RowBlock block =
          RowBlock.decode(
              connection.call(output.rows() > MOST_CHEAP_ROWS ? request.asCostly() : request, page),
              new SymbolDictionary());
      blocks.accept(block);
      // The count of all rows reports a page that was empty too soon.
      from = block.rows() == 0 ? end : from + block.rows();
    }
  }
}
