package org.accrete.cli.command.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.QuerySubmission;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that go into a {@link QuerySubmission}, wherever it runs. */
public final class QueryOptions {
  @Option(
      names = "--time-limit",
      paramLabel = "TIME",
      description = "Fail after this long, such as 10m. Default: 24h.")
  private @Nullable Duration timeLimit;

  @Option(
      names = "--quota",
      paramLabel = "SIZE",
      converter = OptionConverters.Bytes.class,
      description =
          "Fail if derived facts take more than this on all nodes together. Default: 8 times their"
              + " memory, and 4 times the input.")
  private @Nullable Long quotaBytes;

  /** Where to keep a query's outputs, and whether they replace relations of the same names. */
  public record Save(String dataset, boolean replace) {}

  /** Reads the sources, which must be small, into the submission. */
  public QuerySubmission submission(
      ProgramFile program, List<String> facts, List<RowSource> sources, @Nullable Save save) {
    // This refuses a relation whose sources differ in their units of time.
    RelationSchema.distinct(sources.stream().map(RowSource::schema));
    List<QuerySubmission.Block> blocks = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    for (RowSource source : sources) {
      String relation = source.schema().relation();
      int before = blocks.size();
      source.readAll(block -> {
        blocks.add(new QuerySubmission.Block(relation, block.encode()));
        if (bytes.addAndGet(blocks.getLast().rows().length) > QueryRequest.MAX_BYTES) {
          throw CommandFailure.badInput(
              "%s is too large to send with a query, which may carry %s.\n  Put it in a data set with `accrete load`."
                  .formatted(relation, Units.bytes(QueryRequest.MAX_BYTES)));
        }
      });
      if (blocks.size() == before) {
        // An empty file still says that the relation is supplied, and has no rows.
        long[][] columns = new long[source.schema().arity()][0];
        RowBlock none = new RowBlock(source.schema().types(), columns, 0, new SymbolDictionary());
        blocks.add(new QuerySubmission.Block(relation, none.encode()));
      }
    }
    return new QuerySubmission(
        UUID.randomUUID().toString(),
        program.source(),
        null,
        facts,
        blocks,
        save == null ? null : save.dataset(),
        timeLimit == null ? null : timeLimit.toMillis() / 1000.0,
        quotaBytes,
        save != null && save.replace(),
        program.options().datasets(),
        program.options().use(),
        program.options().parameters(),
        program.options().only());
  }
}
