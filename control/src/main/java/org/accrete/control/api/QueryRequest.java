package org.accrete.control.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Links;
import org.accrete.core.wire.RetiredTags;
import org.accrete.core.wire.Tag;

/**
 * A query as it is submitted.
 *
 * @param requestId chosen at random by the client, and kept when it repeats the request
 * @param programName what errors call the program, usually its file's name
 * @param facts by relation, encoded {@code RowBlock}s for this query alone; they take the place of
 *     the data set's relation of that name
 * @param saveAs the data set that the outputs become
 * @param timeLimitMillis from submission; 0 for the cluster's ceiling
 * @param quotaBytes the most that a stage may hold on all nodes together; 0 for the usual limit
 * @param replace whether the outputs take the place of saved relations of the same names
 * @param clusterKeys if there are any, the query is the leader's own: it has no rules, and its
 *     answers are these relations, each clustered by the column at this position
 */
@RetiredTags(12)
public record QueryRequest(
    @Tag(1) String requestId,
    @Tag(2) String programName,
    @Tag(3) String program,
    @Tag(4) Optional<String> dataset,
    @Tag(5) Map<String, List<byte[]>> facts,
    @Tag(6) Optional<String> saveAs,
    @Tag(7) long timeLimitMillis,
    @Tag(8) long quotaBytes,
    @Tag(9) boolean replace,
    @Tag(10) Map<String, Integer> clusterKeys,
    @Tag(11) Invocation invocation) {

  /** The most that the program and its facts may take together. */
  public static final int MAX_BYTES = 8 << 20;

  /** The most that the program may take. Its text is kept for as long as its answer. */
  public static final int MAX_PROGRAM_BYTES = 1 << 20;

  /** A query that replaces nothing. */
  public QueryRequest(
      String requestId,
      String programName,
      String program,
      Optional<String> dataset,
      Map<String, List<byte[]>> facts,
      Optional<String> saveAs,
      long timeLimitMillis,
      long quotaBytes) {
    this(
        requestId,
        programName,
        program,
        dataset,
        facts,
        saveAs,
        timeLimitMillis,
        quotaBytes,
        false,
        Map.of(),
        Invocation.NONE);
  }

  /** The query with which the leader clusters some relations. */
  public static QueryRequest clustering(String title, Map<String, Integer> keys) {
    return new QueryRequest(
        "",
        title,
        "",
        Optional.empty(),
        Map.of(),
        Optional.empty(),
        0,
        0,
        false,
        keys,
        Invocation.NONE);
  }

  /** Refuses a program that is too long, before any time is spent on it. */
  public static void checkProgram(String name, String text) {
    NameLimit.check("a program's name", name);
    if (text.length() > MAX_PROGRAM_BYTES || text.getBytes(UTF_8).length > MAX_PROGRAM_BYTES) {
      throw Refusal.badRequest(
          "a program may take %d MiB; move its facts to `.input` files"
              .formatted(MAX_PROGRAM_BYTES >> 20));
    }
  }

  /** What the program and the facts take when they are sent. */
  public long bytes() {
    return program.getBytes(UTF_8).length
        + facts.values().stream().flatMap(List::stream).mapToLong(block -> block.length).sum();
  }

  /** A query over a data set, with no facts of its own and no limits. */
  public static QueryRequest of(String requestId, String program, String dataset) {
    return new QueryRequest(
        requestId, "program.dl", program, Optional.of(dataset), Map.of(), Optional.empty(), 0, 0);
  }

  /** The same query, for a data set that has been restored under another name. */
  public QueryRequest renaming(String former, String name) {
    UnaryOperator<String> rename = each -> DatasetName.renamed(each, former, name);
    return new QueryRequest(
        requestId,
        programName,
        program,
        dataset.map(rename),
        facts,
        saveAs.map(rename),
        timeLimitMillis,
        quotaBytes,
        replace,
        clusterKeys,
        invocation.renaming(rename));
  }

  /** What its stored relations were linked with. The other options are part of its text. */
  public LinkOptions linkOptions() {
    return new LinkOptions(
        Map.of(), List.of(), facts.keySet(), invocation.datasets(), invocation.use());
  }

  /** Its text, without what the linker took from the data sets. */
  public String unlinkedProgram() {
    return Links.sourceOf(program, linkOptions());
  }

  /** The same query, with another {@linkplain Links#section section} of stored relations. */
  public QueryRequest linkedBy(String section) {
    return withProgram(unlinkedProgram() + section);
  }

  public QueryRequest withProgram(String text) {
    return new QueryRequest(
        requestId,
        programName,
        text,
        dataset,
        facts,
        saveAs,
        timeLimitMillis,
        quotaBytes,
        replace,
        clusterKeys,
        invocation);
  }

  public QueryRequest withoutFacts() {
    return new QueryRequest(
        requestId,
        programName,
        program,
        dataset,
        Map.of(),
        saveAs,
        timeLimitMillis,
        quotaBytes,
        replace,
        clusterKeys,
        invocation);
  }
}
