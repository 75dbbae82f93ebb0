package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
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

/**
 * Results and snapshots. They never change, so a node asks the leader once for all their pages, and
 * after that only whether a snapshot has expired.
 */
final class ResultCache {
  private static final long FINAL = -1;
  private static final Duration RECHECK_AFTER = Duration.ofSeconds(5);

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
  private final LongSupplier nanos;
  private final LruCache<Name, CachedResult> cache = new LruCache<>();
  private final LruCache<Name, Long> recheckAtNanos = new LruCache<>();

  ResultCache(ClusterService service, ProgramCompiler compiler, LongSupplier nanos) {
    this.nanos = nanos;
    this.compiler = compiler;
    this.service = service;
  }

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

  CachedResult snapshot(RouteRequest request, long query, long sequence) {
    Name name = new Name(query, sequence);
    CachedResult found =
        cache.get(name, () -> describe(request, await(service.snapshot(query, sequence))));
    long now = nanos.getAsLong();
    if (now - recheckAtNanos.get(name, () -> now) >= 0) {
      // The newest snapshot's tables outlive it, so only the leader can say that it is gone.
      await(service.snapshot(query, sequence));
      postponeRecheck(name);
    }
    return found;
  }

  private void postponeRecheck(Name name) {
    recheckAtNanos.put(name, nanos.getAsLong() + RECHECK_AFTER.toNanos());
  }

  CachedResult takeSnapshot(RouteRequest request, long query) {
    QueryResult taken = await(service.from(request.origin()).snapshot(request.caller(), query));
    return describe(request, taken);
  }

  private CachedResult describe(RouteRequest request, QueryResult result) {
    Name name = new Name(result.query(), result.sequence());
    postponeRecheck(name);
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
