package org.accrete.runtime.harness;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.table.Part;

/** One node's checkpoints. They outlive a restart. */
final class FakeCheckpointStorage implements CheckpointStorage {
  private final Map<Stream, List<byte[]>> streams = new LinkedHashMap<>();

  private final Set<Stream> cutShort = new HashSet<>();

  final Map<Part, MemorySegment> runs = new LinkedHashMap<>();
  boolean isFull;
  int stateChunksRead;

  /** As a power cut does. Such a stream takes no more chunks. */
  void loseTheEnds(Random random) {
    streams.forEach((stream, chunks) -> {
      chunks.subList(Math.max(0, chunks.size() - random.nextInt(4)), chunks.size()).clear();
      cutShort.add(stream);
    });
  }

  long countStreams(int partition) {
    return streams.keySet().stream().filter(stream -> stream.partition() == partition).count();
  }

  @Override
  public void append(Stream stream, byte[] chunk) throws IOException {
    if (isFull || cutShort.contains(stream)) {
      throw new IOException("no space left");
    }
    streams.computeIfAbsent(stream, _ -> new ArrayList<>()).add(chunk);
  }

  @Override
  public List<Stream> streams(long stage, int partition) {
    return streams.keySet().stream()
        .filter(stream -> stream.stage() == stage && stream.partition() == partition)
        .sorted(Comparator.comparingLong(Stream::id))
        .toList();
  }

  @Override
  public Iterator<byte[]> read(Stream stream) {
    List<byte[]> chunks = streams.getOrDefault(stream, List.of());
    return new Iterator<>() {
      private int next;

      @Override
      public boolean hasNext() {
        return next < chunks.size();
      }

      @Override
      public byte[] next() {
        stateChunksRead += stream.partition() == stream.subject() ? 1 : 0;
        return chunks.get(next++);
      }
    };
  }

  @Override
  public void delete(Stream stream) {
    streams.remove(stream);
  }

  @Override
  public void supersedeEarlier(Stream stream) {
    streams(stream.stage(), stream.partition()).stream()
        .filter(other -> other.id() < stream.id())
        .forEach(this::delete);
  }

  @Override
  public boolean mustMakeRoom() {
    return isFull;
  }

  @Override
  public void retain(Set<Long> stages) {
    streams.keySet().removeIf(stream -> !stages.contains(stream.stage()));
  }
}
