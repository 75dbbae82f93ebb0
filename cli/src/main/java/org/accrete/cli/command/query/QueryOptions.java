package org.accrete.cli.command.query;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RowSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that go into a {@link QuerySubmission}, wherever it runs. */
final class QueryOptions {
  @Option(
      names = "--fact",
      paramLabel = "FACT",
      description =
          "A row for this query alone, such as 'galaxy(42)'. Such rows take the place of the loaded"
              + " ones.")
  private List<String> facts = new ArrayList<>();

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

  /** The relations that a submission brings itself. Throws if a fact does not fit the program. */
  static Set<String> supplied(Program program, QuerySubmission submission) {
    Set<String> relations = new LinkedHashSet<>();
    requireNonNull(submission.facts())
        .forEach(fact -> relations.add(Compiler.fact(program, fact).relation()));
    requireNonNull(submission.blocks()).forEach(block -> relations.add(block.relation()));
    return relations;
  }

  /** Reads the sources, which must be small, into the submission. */
  QuerySubmission submission(
      ProgramFile program,
      List<RowSource> sources,
      @Nullable String dataset,
      @Nullable String saveAs) {
    List<QuerySubmission.Block> blocks = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    for (RowSource source : sources) {
      String relation = source.heading().relation();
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
        long[][] columns = new long[source.heading().arity()][0];
        RowBlock none = new RowBlock(source.heading().types(), columns, 0, new SymbolDictionary());
        blocks.add(new QuerySubmission.Block(relation, none.encode()));
      }
    }
    return new QuerySubmission(
        UUID.randomUUID().toString(),
        program.source(),
        dataset,
        facts,
        blocks,
        saveAs,
        timeLimit == null ? null : timeLimit.toMillis() / 1000.0,
        quotaBytes);
  }
}
