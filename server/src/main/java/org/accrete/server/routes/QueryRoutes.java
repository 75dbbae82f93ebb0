package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.SnapshotInfo;
import org.accrete.client.api.SubmissionInfo;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.query.QueryState;
import org.jspecify.annotations.Nullable;

/** A query's life: explaining, submitting, watching, cancelling and forgetting it. */
final class QueryRoutes {
  private static final double MAX_WAIT_SECONDS = 60;

  private static final int MOST_FACTS = 100_000;

  private record Compiled(
      Origin origin, QueryRequest query, List<ErrorResponse.Diagnostic> warnings) {}

  /** A limit is absent if the query took the cluster's own. */
  record Submission(
      @JsonUnwrapped SubmissionInfo given,
      @Nullable String saveAs,
      @Nullable Double timeLimitSeconds,
      @Nullable Long memoryLimitBytes) {}

  private final ClusterService service;
  private final ClusterRoutes cluster;
  private final ProgramCompiler compiler;
  private final ResultCache results;
  private final ProgramLinker linker;

  QueryRoutes(
      ClusterService service,
      ClusterRoutes cluster,
      ProgramCompiler compiler,
      ResultCache results) {
    this.service = service;
    this.cluster = cluster;
    this.compiler = compiler;
    this.results = results;
    linker = new ProgramLinker(service, compiler.programs());
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/explain", this::explain);
    routeTable.add("POST", "/api/v1/queries", this::submit);
    routeTable.add("GET", "/api/v1/queries", this::list);
    routeTable.add("GET", "/api/v1/queries/{query}", this::status);
    routeTable.add("DELETE", "/api/v1/queries/{query}", this::forget);
    routeTable.add("POST", "/api/v1/queries/{query}/cancel", this::cancel);
    routeTable.add("GET", "/api/v1/queries/{query}/program", this::program);
    routeTable.add("GET", "/api/v1/queries/{query}/submission", this::submission);
    routeTable.add("POST", "/api/v1/queries/{query}/snapshots", this::snapshot);
  }

  private QuerySubmission.Explanation explain(RouteRequest request) {
    return new QuerySubmission.Explanation(
        await(service.from(request.origin()).explain(request.caller(), compiled(request).query())));
  }

  private QueryStatus submit(RouteRequest request) {
    Compiled compiled;
    try {
      compiled = compiled(request);
    } catch (RuntimeException failure) {
      return view(request, refuse(request, failure));
    }
    cluster.mustHaveFormed();
    return view(
        request,
        await(service.from(compiled.origin()).submit(request.caller(), compiled.query())),
        compiled.warnings());
  }

  /**
   * Whether a program compiles depends on the data sets, so a copy of the submission may have been
   * accepted before they changed, or be about to be. Returns that query, or else throws the
   * failure.
   */
  private QueryReport refuse(RouteRequest request, RuntimeException failure) {
    Refusal why =
        failure instanceof Refusal given
            ? given
            : Refusal.badRequest(String.valueOf(failure.getMessage()));
    if (why.kind().isWorthRepeating()) {
      throw failure;
    }
    QuerySubmission given = request.json(QuerySubmission.class);
    if (hasNoCopies(request, given)) {
      throw failure;
    }
    Origin origin = originOf(request, given);
    try {
      return await(
          service
              .from(origin)
              .refuseSubmission(request.caller(), origin.requestId().orElseThrow(), why));
    } catch (Refusal refusal) {
      // The leader's echo lacks the places in the program. Any other answer is about another copy.
      throw refusal.kind() == why.kind() ? failure : refusal;
    }
  }

  /** Equal submissions that have no id and save nothing may well come at once, and do no harm. */
  private static boolean hasNoCopies(RouteRequest request, QuerySubmission given) {
    return given.requestId() == null
        && request.optional("request_id").isEmpty()
        && given.saveAs() == null;
  }

  private static Origin originOf(RouteRequest request, QuerySubmission given) {
    return request
        .origin()
        .withRequestId(Objects.requireNonNullElse(given.requestId(), request.requestId()));
  }

  private QueryStatus.Listing list(RouteRequest request) {
    return new QueryStatus.Listing(
        request.awaitListing(service::queries).reversed().stream()
            .map(status -> QueryResponses.status(status, Optional.empty(), List.of()))
            .toList());
  }

  static Duration waitOf(RouteRequest request) {
    double seconds = request.optional("wait").map(Double::parseDouble).orElse(0.0);
    return Duration.ofMillis((long) (1000 * Math.min(seconds, MAX_WAIT_SECONDS)));
  }

  private QueryStatus status(RouteRequest request) {
    Duration timeout = waitOf(request);
    long query = request.id("query");
    ClusterService own = service.from(request.origin());
    return view(
        request, await(timeout.isPositive() ? own.await(query, timeout) : own.status(query)));
  }

  private QueryStatus cancel(RouteRequest request) {
    return view(
        request,
        await(service.from(request.origin()).cancel(request.caller(), request.id("query"))));
  }

  private Object forget(RouteRequest request) {
    await(service.from(request.origin()).forget(request.caller(), request.id("query")));
    return RouteTable.DONE;
  }

  private ProgramText program(RouteRequest request) {
    return submission(request).given().program();
  }

  private Submission submission(RouteRequest request) {
    QueryRequest query = await(service.submission(request.id("query")));
    return new Submission(
        Invocations.info(query),
        query.saveAs().orElse(null),
        query.timeLimitMillis() > 0 ? query.timeLimitMillis() / 1e3 : null,
        query.quotaBytes() > 0 ? query.quotaBytes() : null);
  }

  private SnapshotInfo snapshot(RouteRequest request) {
    ResultCache.CachedResult taken = results.takeSnapshot(request, request.id("query"));
    return new SnapshotInfo(taken.answer().complete(), taken.answer().sequence(), taken.outputs());
  }

  QueryStatus view(RouteRequest request, QueryReport status) {
    return view(request, status, List.of());
  }

  private QueryStatus view(
      RouteRequest request, QueryReport status, List<ErrorResponse.Diagnostic> warnings) {
    boolean hasAnswer = status.state() == QueryState.COMPLETE || !status.outputs().isEmpty();
    return QueryResponses.status(
        status,
        hasAnswer ? Optional.of(results.result(request, status.id())) : Optional.empty(),
        warnings);
  }

  /** Compiles here, so that a bad program is refused with its places and troubles no leader. */
  private Compiled compiled(RouteRequest request) {
    return compiler.run(
        request,
        () -> {
          QuerySubmission given = request.json(QuerySubmission.class);
          if (given.facts() != null && given.facts().size() > MOST_FACTS) {
            throw Refusal.badRequest(
                "a query may be given " + MOST_FACTS + " facts as text; use -F, or send blocks");
          }
          ProgramLinker.Linked linked = linker.link(given);
          Origin origin = originOf(request, given);
          return new Compiled(
              origin, query(origin.requestId().orElseThrow(), given, linked), linked.warnings());
        });
  }

  static QueryRequest query(String requestId, QuerySubmission given, ProgramLinker.Linked linked) {
    if (given.replace() && given.saveAs() == null) {
      throw Refusal.badRequest(
          "there is nothing to replace unless the outputs are saved (--save-as)");
    }
    Map<String, List<byte[]>> facts = facts(given, linked.program());
    return new QueryRequest(
        requestId,
        given.program().name(),
        linked.text(),
        ProgramLinker.datasets(given).stream().findFirst(),
        facts,
        Optional.ofNullable(given.saveAs()),
        (long) Math.ceil(1000 * Objects.requireNonNullElse(given.timeLimitSeconds(), 0.0)),
        Objects.requireNonNullElse(given.memoryLimitBytes(), 0L),
        given.replace(),
        Map.of(),
        Invocations.of(given, linked.program(), facts));
  }

  private static Map<String, List<byte[]>> facts(QuerySubmission given, Program program) {
    Map<String, List<byte[]>> blocks = new TreeMap<>();
    BiConsumer<String, byte[]> add =
        (relation, rows) -> blocks.computeIfAbsent(relation, _ -> new ArrayList<>()).add(rows);
    Stream.ofNullable(given.blocks())
        .flatMap(List::stream)
        .forEach(block -> add.accept(block.relation(), block.rows()));
    Stream.ofNullable(given.facts())
        .flatMap(List::stream)
        .map(text -> Compiler.fact(program, text))
        .collect(Collectors.groupingBy(Fact::relation))
        .forEach((name, facts) ->
            add.accept(
                name, Fact.block(program.relation(name), facts, new SymbolDictionary()).encode()));
    return blocks;
  }
}
