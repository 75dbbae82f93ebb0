package org.accrete.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /api/v1/queries}, and {@code /api/v1/explain}.
 *
 * @param requestId chosen by the client; repeating it gives the same query
 * @param dataset absent if the program needs no loaded input
 * @param facts for this query alone, each written as in a program: {@code galaxy(42)}
 * @param blocks small relations for this query alone
 * @param saveAs the data set in which to keep the outputs
 * @param timeLimitSeconds absent for the cluster's default
 * @param memoryLimitBytes absent for the cluster's default
 * @param replace whether the saved outputs take the place of relations of the same names
 * @param datasets more data sets to read
 * @param use by relation, the data set to take it from, for a name that several have
 * @param parameters values for the program's {@code .param}s; symbols need no quotes
 * @param only the relations to write, in place of the program's outputs
 */
public record QuerySubmission(
    @Nullable String requestId,
    ProgramText program,
    @Nullable String dataset,
    @Nullable List<String> facts,
    @Nullable List<Block> blocks,
    @Nullable String saveAs,
    @Nullable Double timeLimitSeconds,
    @Nullable Long memoryLimitBytes,
    boolean replace,
    @Nullable List<String> datasets,
    @Nullable Map<String, String> use,
    @Nullable Map<String, String> parameters,
    @Nullable List<String> only) {
  /** A query over at most one data set, with the program's own parameters and outputs. */
  public QuerySubmission(
      @Nullable String requestId,
      ProgramText program,
      @Nullable String dataset,
      @Nullable List<String> facts,
      @Nullable List<Block> blocks,
      @Nullable String saveAs,
      @Nullable Double timeLimitSeconds,
      @Nullable Long memoryLimitBytes) {
    this(
        requestId,
        program,
        dataset,
        facts,
        blocks,
        saveAs,
        timeLimitSeconds,
        memoryLimitBytes,
        false,
        null,
        null,
        null,
        null);
  }

  /** Rows of one relation: an encoded {@code RowBlock}, in Base64 in JSON. There may be several. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Block(String relation, byte[] rows) {}

  /** The answer of {@code /api/v1/explain}. */
  public record Explanation(String plan) {}
}
