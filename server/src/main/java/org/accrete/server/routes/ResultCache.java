package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Schema;
import org.accrete.compiler.ProgramCache;
import org.accrete.compiler.check.ResultDirectives;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Digest;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Footprint;

/**
 * Results and snapshots. They never change, so a node fetches each from the leader once. For each
 * page it asks only whether the result is still there, since its files outlive a drop.
 */
final class ResultCache {
  private static final long FINAL = -1;
  private static final long MOST_BYTES = 4 << 20;

  /** An answer, with the directives that say how to show it, and without its program. */
  record CachedResult(QueryResult answer, ResultDirectives directives) {
    static CachedResult of(QueryResult result, ProgramCache programs) {
      return new CachedResult(
          new QueryResult(
              result.query(), result.complete(), result.sequence(), "", result.relations()),
          directivesOf(result, programs));
    }

    private static ResultDirectives directivesOf(QueryResult result, ProgramCache programs) {
      List<RelationSchema> schemas =
          result.relations().stream().map(QueryResult.Relation::schema).toList();
      try {
        ResultDirectives compiled = ResultDirectives.of(programs.compile(result.program()));
        if (schemas.stream().allMatch(each -> compiled.outputs().containsKey(each.relation()))) {
          return compiled;
        }
      } catch (ProgramError _) {
        // An answer outlives the release that accepted its program.
      }
      return ResultDirectives.ofOutdated(result.program(), schemas);
    }

    Map<String, OutputInfo> outputs() {
      Map<String, OutputInfo> outputs = new LinkedHashMap<>();
      for (QueryResult.Relation found : answer.relations()) {
        String name = found.schema().relation();
        outputs.put(
            name,
            new OutputInfo(
                found.rows(),
                Digest.format(found.digest()),
                Schema.of(found.schema()).columns(),
                directives.outputs().getOrDefault(name, List.of())));
      }
      return outputs;
    }

    /**
     * Only a status has these rows: a relation that is just counted is not in an answer. A refresh
     * counts only what it saves.
     */
    Map<String, Long> sizes(Map<String, OutputInfo> counted) {
      Map<String, Long> sizes = new LinkedHashMap<>();
      directives.counted().stream()
          .filter(counted::containsKey)
          .forEach(name -> sizes.put(name, Objects.requireNonNull(counted.get(name)).rows()));
      return sizes;
    }

    QueryResult.Relation relation(String name) {
      return answer.relations().stream()
          .filter(relation -> relation.schema().relation().equals(name))
          .findFirst()
          .orElseThrow(
              () -> Refusal.notFound("query " + answer.query() + " has no output " + name));
    }
  }

  private record Name(long query, long sequence) {}

  private final ClusterService service;
  private final ProgramCompiler compiler;
  private final LruCache<Name, CachedResult> cache =
      new LruCache<>((_, result) -> Footprint.upTo(MOST_BYTES, result.answer()), MOST_BYTES);

  ResultCache(ClusterService service, ProgramCompiler compiler) {
    this.compiler = compiler;
    this.service = service;
  }

  /** Has the leader admit the request too. */
  CachedResult forPage(RouteRequest request, long query, Optional<Long> snapshot) {
    await(service.from(request.origin()).checkResult(query, snapshot));
    return snapshot
        .map(sequence ->
            cache.get(
                new Name(query, sequence),
                () -> describe(request, await(service.snapshot(query, sequence)))))
        .orElseGet(() -> result(request, query));
  }

  /** For a query of which the leader has just spoken. */
  CachedResult result(RouteRequest request, long query) {
    return cache.get(new Name(query, FINAL), () -> describe(request, await(service.result(query))));
  }

  /**
   * A small answer moves when it is archived, so if it cannot be read, the leader is asked again.
   */
  <T> T reading(Supplier<CachedResult> find, Function<CachedResult, T> read) {
    CachedResult cached = find.get();
    try {
      return read.apply(cached);
    } catch (Refusal refusal) {
      if (cached.answer().relations().stream().allMatch(each -> each.slice().isEmpty())) {
        throw refusal;
      }
      cache.removeIf(name -> name.query() == cached.answer().query());
      CachedResult fresh = find.get();
      if (fresh.answer().equals(cached.answer())) {
        throw refusal;
      }
      return read.apply(fresh);
    }
  }

  CachedResult takeSnapshot(RouteRequest request, long query) {
    QueryResult taken = await(service.from(request.origin()).snapshot(request.caller(), query));
    return describe(request, taken);
  }

  private CachedResult describe(RouteRequest request, QueryResult result) {
    Name name = new Name(result.query(), result.sequence());
    // Another request may have compiled the program while this one waited.
    return cache.get(
        name,
        () ->
            compiler.run(
                request,
                result.program().length(),
                () -> cache.get(name, () -> CachedResult.of(result, compiler.programs()))));
  }
}
