package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.ProgramCache;
import org.accrete.compiler.check.ResultDirectives;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.server.http.RequestHeap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCacheTest {
  private static final QueryResult SNAPSHOT = new QueryResult(1, false, 7, "", List.of());

  private final HeapBudget heap = new HeapBudget(1 << 30);
  private CompletableFuture<QueryResult> leadersReply = CompletableFuture.completedFuture(SNAPSHOT);
  private int fetches;
  private ResultCache results;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    LocalNode node = LoneRoutes.node(folder, heap);
    ClusterService leader =
        LoneRoutes.leader((self, method, _) -> {
          fetches += method.getName().equals("snapshot") ? 1 : 0;
          return method.getName().equals("from") ? self : leadersReply;
        });
    results = new ResultCache(leader, new ProgramCompiler(node));
  }

  @Test
  void aSnapshotThatTheLeaderHasForgottenIsGoneHereToo() {
    assertEquals(SNAPSHOT, read());
    leadersReply = CompletableFuture.failedFuture(Refusal.notFound("it is gone"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(Refusal.Kind.NOT_FOUND, assertThrows(Refusal.class, this::read).kind());
    }
  }

  @Test
  void aSmallAnswerIsFollowedIntoItsArchive() {
    leadersReply = CompletableFuture.completedFuture(inFile(1));
    read();
    leadersReply = CompletableFuture.completedFuture(inFile(2));
    Function<ResultCache.CachedResult, QueryResult> read =
        found ->
            Optional.of(found.answer())
                .filter(inFile(2)::equals)
                .orElseThrow(() -> Refusal.notFound("these rows are gone"));
    assertEquals(
        inFile(2),
        results.reading(
            () -> new ResultCache.CachedResult(read(), ResultDirectives.ofOutdated("", List.of())),
            read));
  }

  private static QueryResult inFile(long table) {
    var slice = new AnswerFile.Slice(new Part(table, 0, 0, 1, 8, 0), new AnswerFile.Extent(0, 8));
    return new QueryResult(
        1,
        true,
        7,
        "",
        List.of(
            new QueryResult.Relation(
                RelationSchema.ofNumbers("a", "x"),
                1,
                0,
                List.of(),
                Optional.of(slice),
                List.of())));
  }

  @Test
  void theResultIsFetchedOnceForAllItsPages() {
    read();
    read();
    assertEquals(1, fetches);
  }

  @Test
  void largeResultsPushEachOtherOut() {
    List<Part> parts = Collections.nCopies(50_000, new Part(1, 0, 0, 1, 8, 0));
    var large = new QueryResult.Relation(RelationSchema.ofNumbers("a", "x"), 1, 0, parts);
    for (long query : new long[] {1, 2, 1}) {
      leadersReply =
          CompletableFuture.completedFuture(new QueryResult(query, false, 7, "", List.of(large)));
      read(query);
    }
    assertEquals(3, fetches);
  }

  @Test
  void aReaderWaitsForASlowLeader() {
    read();
    leadersReply = new CompletableFuture<>();
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
        .execute(() -> leadersReply.completeExceptionally(Refusal.notFound("it is gone")));
    assertEquals(Refusal.Kind.NOT_FOUND, assertThrows(Refusal.class, this::read).kind());
  }

  @Test
  void aSnapshotIsNotServedWithoutALeader() {
    read();
    leadersReply = CompletableFuture.failedFuture(Refusal.unavailable("there is no leader"));
    assertEquals(Refusal.Kind.UNAVAILABLE, assertThrows(Refusal.class, this::read).kind());
  }

  @Test
  void anAnswerOutlivesTheLanguageOfItsProgram() {
    String accepted =
        """
        .decl a, b, total(x: number) .input a, b
        .output total(filename="sum.tsv", headers=true) .printsize total
        ?- a(x) order by x desc.
        """;
    var expected = described(accepted);
    String refused =
        accepted
            + ".decl c(x: number, y: number) .input c total(s) :- s = sum x : { a(x), c(x, _) }.";
    assertThrows(ProgramError.class, () -> Compiler.compile("p.dl", refused));

    assertEquals(expected, described(refused));
    assertEquals(
        List.of(new IoDirective("total.csv", Map.of())),
        described(accepted + ".unheard_of").directives().outputs().get("total"));
  }

  private static ResultCache.CachedResult described(String program) {
    List<QueryResult.Relation> relations =
        Stream.of("total", "answer")
            .map(name ->
                new QueryResult.Relation(RelationSchema.ofNumbers(name, "x"), 0, 0, List.of()))
            .toList();
    return ResultCache.CachedResult.of(
        new QueryResult(1, true, 1, program, relations), new ProgramCache(0));
  }

  private QueryResult read() {
    return read(SNAPSHOT.query());
  }

  private QueryResult read(long query) {
    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      RouteRequest request =
          new RouteRequest(Origin.of(Caller.OPERATOR, 0), Map.of(), new byte[0], room, () -> true);
      return results.forPage(request, query, Optional.of(SNAPSHOT.sequence())).answer();
    }
  }
}
