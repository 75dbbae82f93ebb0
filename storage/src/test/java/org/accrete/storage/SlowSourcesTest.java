package org.accrete.storage;

import static org.accrete.storage.StorageCluster.CHUNK_BYTES;
import static org.accrete.storage.message.StorageIo.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Downloads from peers that are slow, and lose nothing. */
class SlowSourcesTest {
  @TempDir Path folder;

  @Test
  void noChunkIsSentTwiceHoweverOftenItsSourceFallsSilent() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    Processors processors = cluster.chargeForFrames();
    processors.speed = node -> cluster.node(0).nanos() % (3 * SECOND) < SECOND / 2 ? 1 : 0;

    cluster.commit(1_000 * CHUNK_BYTES);

    assertEquals(1_000, processors.chunks);
  }

  @Test
  void aDownloadMovesToAHolderThatIsFaster() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b", "c");
    Part part = cluster.commit(2_000 * CHUNK_BYTES);
    Processors processors = cluster.chargeForFrames();
    var read = cluster.node(2).storage.read(part);
    cluster.runUntil(() -> processors.chunks > 0);

    NodeId first = processors.chunksFrom.keySet().iterator().next();
    processors.speed = node -> node.equals(first) ? 0.1 : 1;
    cluster.await(read).close();

    assertEquals(2_000, processors.chunks);
    assertTrue(
        processors.chunksFrom.getOrDefault(first, 0L) < 100, processors.chunksFrom::toString);
  }

  @Test
  void aStalledSourceDoesNotHoldTheWholeWindow() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b", "c");
    cluster.place(2, 1);
    Processors processors = cluster.chargeForFrames();
    NodeId slow = cluster.node(0).id;
    List<Part> parts = Stream.generate(() -> cluster.invent(500 * CHUNK_BYTES)).limit(7).toList();
    cluster.staged.addAll(parts.stream().map(Part::table).toList());
    cluster.announce();

    var _ = parts.stream().skip(1).map(part -> cluster.publish(0, part)).toList();
    cluster.runFor(1);
    processors.speed = node -> node.equals(slow) ? 0 : 1;
    cluster.runForNanos(SECOND / 2);

    var published = cluster.publish(1, parts.getFirst());
    cluster.runFor(2);

    assertTrue(published.isDone());
  }
}
