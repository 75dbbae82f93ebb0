package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableImage;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftTest {
  private static final RunSchema SCHEMA = new RunSchema(List.of(Type.NUMBER), List.of(0));

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 101, 800, 20_000})
  void aDraftBecomesAPartOnBothReplicasAndLeavesNoOtherFile(int bytes) throws IOException {
    StorageCluster cluster = new StorageCluster(folder, bytes, "a", "b", "c");
    for (int writer = 0; writer < 3; writer++) {
      Part part = cluster.invent(bytes);
      cluster.await(publish(cluster, writer, part, List.of()));
      assertEquals(List.of(0, 1), cluster.holders(part));
    }
    cluster.runFor(1);
    assertEquals(3, cluster.node(0).disk.list("parts").size());
    assertEquals(List.of(), cluster.node(2).disk.list("parts"));
  }

  @Test
  void aDraftOutlastsADiskThatIsBrieflyFull() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    Part part = cluster.invent(20_000);
    CompletableFuture<DurablePart> published;
    try (PartDraft draft = cluster.node(0).storage.newDraft()) {
      draft.append(cluster.bytes(part).asSlice(0, 9_000));
      cluster.node(0).disk.full = true;
      draft.append(cluster.bytes(part).asSlice(9_000));
      published = draft.publish(part, List.of());
    }
    cluster.runFor(3);
    cluster.node(0).disk.full = false;
    cluster.await(published);
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  /** No chunk could come from the writer, which dies as soon as it has made its offer. */
  @Test
  void aBackupMergesThePartFromItsOwnRuns() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    List<Part> runs =
        List.of(cluster.commit(run(cluster, 0, 6_000)), cluster.commit(run(cluster, 4_000, 9_000)));
    Part merged = run(cluster, 0, 9_000);
    cluster.runFor(1);
    cluster.node(0).kill();
    cluster
        .node(1)
        .storage
        .receive(
            cluster.node(0).id,
            StorageFrame.of(
                    new StorageMessage.Offer(
                        merged, StorageMessage.Role.REQUIRED, List.of(cluster.node(0).id), runs),
                    0)
                .bytes());
    cluster.runFor(1);
    assertEquals(List.of(1), cluster.holders(merged));
  }

  @Test
  void aPartIsDownloadedIfItsRunsMergeIntoOtherBytes() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    Part run = cluster.commit(run(cluster, 0, 500));
    Part other = run(cluster, 0, 501);
    cluster.await(publish(cluster, 0, other, List.of(run)));
    assertEquals(List.of(0, 1), cluster.holders(other));
  }

  @Test
  void onlyAFileThatIsHereIsOpenedLocally() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b", "c");
    Part part = cluster.commit(500);
    cluster.node(1).restart();
    assertTrue(cluster.await(cluster.node(1).storage.openLocal(part)).isPresent());
    assertTrue(cluster.await(cluster.node(2).storage.openLocal(part)).isEmpty());
  }

  private static CompletableFuture<DurablePart> publish(
      StorageCluster cluster, int writer, Part part, List<Part> mergedFrom) {
    try (PartDraft draft = cluster.node(writer).storage.newDraft()) {
      draft.append(cluster.bytes(part));
      return draft.publish(part, mergedFrom);
    }
  }

  private static Part run(StorageCluster cluster, int from, int to) {
    RunContext context = new RunContext(new NativeMemory(), new SymbolDictionary());
    long[][] values = {LongStream.range(from, to).toArray()};
    RowBlock rows = new RowBlock(SCHEMA.types(), values, to - from, context.symbols());
    try (TableImage image = TableImage.sorted(RowCursor.of(rows), SCHEMA, RowMerge.SET, context)) {
      return cluster.invent(image);
    }
  }
}
