package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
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
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.server.http.RequestHeap;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.security.AllowedFolders;
import org.accrete.storage.local.BudgetedMemory;
import org.accrete.storage.local.FileDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCacheTest {
  private static final QueryResult SNAPSHOT = new QueryResult(1, false, 7, "", List.of());

  private final HeapBudget heap = new HeapBudget(1 << 30);
  private CompletableFuture<QueryResult> leadersReply = CompletableFuture.completedFuture(SNAPSHOT);
  private int questions;
  private long nanos;
  private ResultCache results;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    LocalNode node =
        new LocalNode(
            new NodeId("node:1"),
            AddressBook.UNMOVED,
            "",
            1,
            new BudgetedMemory(16 << 20, new FileDisk(folder)),
            heap,
            1,
            AllowedFolders.NONE,
            Optional::empty,
            () -> Duration.ZERO,
            CompletableFuture::new,
            () -> false);
    ClusterService leader =
        (ClusterService)
            Proxy.newProxyInstance(
                ResultCacheTest.class.getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, _, _) -> {
                  questions++;
                  return leadersReply;
                });
    results = new ResultCache(leader, new ProgramCompiler(node), () -> nanos);
  }

  @Test
  void aSnapshotThatTheLeaderHasForgottenIsGoneHereToo() {
    assertEquals(SNAPSHOT, readAt(112));
    leadersReply = CompletableFuture.failedFuture(Refusal.notFound("it is gone"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(Refusal.Kind.NOT_FOUND, assertThrows(Refusal.class, () -> readAt(125)).kind());
    }
  }

  @Test
  void aSmallAnswerIsFollowedIntoItsArchive() {
    leadersReply = CompletableFuture.completedFuture(inFile(1));
    readAt(0);
    leadersReply = CompletableFuture.completedFuture(inFile(2));
    Function<ResultCache.CachedResult, QueryResult> read =
        found ->
            Optional.of(found.answer())
                .filter(inFile(2)::equals)
                .orElseThrow(() -> Refusal.notFound("these rows are gone"));
    assertEquals(
        inFile(2),
        results.reading(
            () ->
                new ResultCache.CachedResult(readAt(1), ResultDirectives.ofOutdated("", List.of())),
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
  void pagesShareOneQuestion() {
    readAt(0);
    readAt(1);
    assertEquals(1, questions);
  }

  @Test
  void aReaderWaitsForASlowLeader() {
    readAt(112);
    leadersReply = new CompletableFuture<>();
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
        .execute(() -> leadersReply.completeExceptionally(Refusal.notFound("it is gone")));
    assertEquals(Refusal.Kind.NOT_FOUND, assertThrows(Refusal.class, () -> readAt(125)).kind());
  }

  @Test
  void aSnapshotIsNotServedWithoutALeader() {
    readAt(0);
    leadersReply = CompletableFuture.failedFuture(Refusal.unavailable("there is no leader"));
    assertEquals(Refusal.Kind.UNAVAILABLE, assertThrows(Refusal.class, () -> readAt(125)).kind());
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

  private QueryResult readAt(long seconds) {
    nanos = Duration.ofSeconds(seconds).toNanos();
    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      RouteRequest request =
          new RouteRequest(Origin.of(Caller.OPERATOR, 0), Map.of(), new byte[0], room);
      return results.snapshot(request, SNAPSHOT.query(), SNAPSHOT.sequence()).answer();
    }
  }
}
