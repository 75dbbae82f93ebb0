package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Codec;
import org.accrete.server.http.RequestHeap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRoutesTest {
  private static final int COLUMNS = 4096;
  private static final int GROUP_ROWS = 256;
  private static final int ROWS = 1 << 16;

  /** This node has no folder for backups, and no client goes on after such a refusal. */
  @ParameterizedTest
  @ValueSource(strings = {"tasks", "commit"})
  void aFinalRefusalFreesWhatTheBackupHeld(String step, @TempDir Path folder) throws IOException {
    assertEquals(List.of("attempt"), endedByARefusal(step, folder, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tasks", "commit"})
  void butNotIfTheClientHasGoneOnAtAnotherNode(String step, @TempDir Path folder)
      throws IOException {
    assertEquals(List.of(), endedByARefusal(step, folder, false));
  }

  @SuppressWarnings("NullAway") // No row is read.
  private static List<Object> endedByARefusal(String step, Path folder, boolean isAwaited)
      throws IOException {
    List<Object> ended = new ArrayList<>();
    ClusterService leader =
        LoneRoutes.leader((_, method, arguments) -> {
          assertEquals("endBackup", method.getName());
          return CompletableFuture.completedFuture(ended.add(arguments[1]));
        });
    HeapBudget heap = new HeapBudget(1 << 30);
    RouteTable routes = new RouteTable();
    new BackupRoutes(leader, null, LoneRoutes.node(folder, heap)).addTo(routes);
    var target = new BackupApi.Target("attempt", folder.resolve("backup").toString());
    var task = new BackupRoutes.FileTask(RelationSchema.ofNumbers("r", "x"), "r", 0, List.of());
    String encoded =
        Base64.getEncoder().encodeToString(Codec.encode(BackupRoutes.FileTask.class, task));
    byte[] body =
        Json.encode(
            step.equals("tasks")
                ? new BackupApi.Task(target, encoded)
                : new BackupApi.Commit(target, "sky", List.of(), List.of()));

    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      Origin origin = Origin.of(Caller.OPERATOR, 0);
      assertThrows(
          Refusal.class,
          () ->
              routes.answer(
                  origin, "POST", "/api/v1/backups/" + step, body, room, () -> isAwaited));
    }
    return ended;
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 1024})
  void aWideRelationIsCutIntoFilesOfFewRowGroups(int partRows) {
    RelationSchema schema =
        RelationSchema.ofNumbers(
            "r", IntStream.range(0, COLUMNS).mapToObj(i -> "c" + i).toArray(String[]::new));
    List<Part> parts =
        IntStream.range(0, ROWS / partRows)
            .mapToObj(i -> new Part(1, i, 0, partRows, 1, 0))
            .toList();
    long rows = 0;
    for (List<BackupRoutes.PartSlice> file :
        BackupRoutes.cutIntoFiles(new QueryResult.Relation(schema, ROWS, 0, parts), ROWS)) {
      int groups = 0;
      for (BackupRoutes.PartSlice slice : file) {
        groups += Math.ceilDiv(slice.rows(), GROUP_ROWS);
        rows += slice.rows();
      }
      assertTrue(groups * COLUMNS <= 1 << 15);
    }
    assertEquals(ROWS, rows);
  }
}
