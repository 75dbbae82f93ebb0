package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.message.Chunking;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Large parts in chunks of the real size. Node 0 owns them, 1 backs them, and 2 keeps them cold.
 */
class StreamedDraftTest {
  @TempDir Path folder;
  private StorageCluster cluster;
  private Part part;

  @BeforeEach
  void openATable() throws IOException {
    cluster = new StorageCluster(folder, 1, "a", "b", "c");
    cluster.chunking = Chunking.DEFAULT;
    cluster.members.forEach(StorageCluster.Member::restart);
    cluster.placeWithCold(0, 1, 2);
    part = cluster.invent((8 << 20) + 5_000);
    cluster.irreplaceable.add(part.table());
    cluster.announce();
  }

  @Test
  void aColdCopyKeepsOutOfTheCache() throws IOException {
    finish(cluster.publish(0, part));
    assertEquals(List.of(2), uncachedNodes());
  }

  @Test
  void soDoesABackupsIfTheCacheIsShortButNeverTheOwners() throws IOException {
    cluster.members.forEach(member -> member.disk.cacheIsShort = true);
    finish(cluster.publish(2, part));
    assertEquals(List.of(1), uncachedNodes().stream().filter(node -> node < 2).toList());
  }

  @Test
  void aDraftThatIsDeletedHalfWayIsFetchedAgain() throws IOException {
    CompletableFuture<?> published = cluster.publish(0, part);
    Path draft = cluster.node(1).disk.root.resolve(PartFiles.name(part) + ".new");
    cluster.runUntil(() -> Files.exists(draft));
    Files.delete(draft);
    finish(published);
  }

  /** The publisher makes its parity from its own file. */
  private void finish(CompletableFuture<?> published) throws IOException {
    cluster.await(published);
    cluster.runFor(3);
    for (String name : List.of(PartFiles.name(part), PartFiles.parityOf(PartFiles.name(part)))) {
      assertArrayEquals(read(0, name), read(1, name));
      assertArrayEquals(read(0, name), read(2, name));
    }
  }

  private byte[] read(int node, String name) throws IOException {
    return Files.readAllBytes(cluster.node(node).disk.root.resolve(name));
  }

  private List<Integer> uncachedNodes() {
    return IntStream.range(0, 3)
        .filter(node -> !cluster.node(node).disk.writtenUncached.isEmpty())
        .boxed()
        .toList();
  }
}
