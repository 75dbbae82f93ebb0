package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows of a {@link Source.LocalComponents}, worked out a chunk of links at a time.
 * A chunk whose first links hardly share a vertex would not shrink, and is passed on link by link.
 *
 * <p>Invariant: the row at a position depends on nothing but the links and their order. So nothing
 * here is checkpointed: a cursor that was rewound, or restored elsewhere, has its chunk worked out
 * again. A chunk has a position for each link, and its rows take the first of those.
 */
public final class SpanningForestSource implements FactSource, AutoCloseable {
  private static final int CHUNK_TO_SAMPLE = 32;
  private static final int FEWEST_SAMPLED = 1024;

  /** A chunk is contracted if one in this many of its sample's ends has been seen before. */
  private static final int ENDS_PER_REPEAT = 128;

  private final Source.LocalComponents source;
  private final List<FactSource> links;
  private final ScratchBuffers scratch;
  private final EliminationOrder order;
  private final int keys;
  private final long chunkLinks;
  private final long size;

  private long chunkStart = -1;

  /** Absent if the chunk is passed on link by link. */
  private @Nullable LocalUnionFind unionFind;

  private long nextLink;
  private int effort;
  private int joined;

  /** There is a {@link FactSource} for each of the source's links. */
  public SpanningForestSource(
      Source.LocalComponents source, List<FactSource> links, ScratchBuffers scratch) {
    this.source = source;
    this.links = links;
    this.scratch = scratch;
    order = new EliminationOrder(source.type(), scratch.symbols);
    keys = source.bindings().size() - 2;
    size = links.stream().mapToLong(FactSource::size).sum();
    chunkLinks = Math.ceilDiv(size, Math.max(1, Math.ceilDiv(size, source.chunkLinks())));
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    enterChunk(from - from % chunkLinks);
    LocalUnionFind current = unionFind;
    joined = 0;
    effort = 0;
    if (current == null) {
      return passOn(from, (int) Math.min(limit, chunkEnd() - from), columns);
    }
    joined = nextLink < chunkEnd() ? uniteSome(current) : 0;
    effort = joined > 0 ? joined : current.finishSome();
    if (effort > 0) {
      return 0;
    }
    int first = (int) (from - chunkStart);
    int count = Math.min(limit, current.size() - first);
    current.read(first, count, columns);
    return count;
  }

  @Override
  public long after(long from, int rows) {
    if (unionFind == null || rows == 0 || from + rows < chunkStart + unionFind.size()) {
      return from + rows;
    }
    long end = chunkEnd();
    close();
    return end;
  }

  @Override
  public Preparation preparation() {
    return new Preparation(effort, joined);
  }

  @Override
  public boolean holdsMemory() {
    return unionFind != null;
  }

  private void enterChunk(long start) {
    if (chunkStart != start) {
      close();
      chunkStart = start;
      nextLink = start;
      unionFind = keys == 0 ? new LocalUnionFind(source.type(), scratch) : null;
    }
  }

  private long chunkEnd() {
    return Math.min(size, chunkStart + chunkLinks);
  }

  private int uniteSome(LocalUnionFind into) {
    long sampled = Math.max(FEWEST_SAMPLED, chunkLinks / CHUNK_TO_SAMPLE);
    long sampleEnd = chunkStart + sampled;
    long end = nextLink < sampleEnd ? Math.min(sampleEnd, chunkEnd()) : chunkEnd();
    long[][] ends = new long[2][];
    int count = readLinks(nextLink, (int) Math.min(scratch.vectorRows / 2, end - nextLink), ends);
    into.unite(ends[0], ends[1], count);
    nextLink += count;

    boolean sampleIsOver = nextLink == Math.min(sampleEnd, chunkEnd());
    long endsSeen = 2 * (nextLink - chunkStart);
    if (sampleIsOver && (endsSeen - into.vertices()) * ENDS_PER_REPEAT < endsSeen) {
      into.close();
      unionFind = null;
    } else if (sampleIsOver) {
      into.reserve((int) (chunkEnd() - chunkStart));
    }
    return count;
  }

  private int passOn(long from, int limit, long[][] columns) {
    long[][] link = new long[keys + 2][];
    int count = readLinks(from, limit, link);
    for (int key = 0; key < keys; key++) {
      System.arraycopy(link[key], 0, columns[key], 0, count);
    }
    long[] tails = link[keys];
    long[] heads = link[keys + 1];
    for (int i = 0; i < count; i++) {
      long later = order.later(tails[i], heads[i]);
      columns[keys][i] = tails[i] ^ heads[i] ^ later;
      columns[keys + 1][i] = later;
    }
    return count;
  }

  /**
   * Points {@code link} at some links' keys, tails and heads, and says how many links those are.
   */
  private int readLinks(long position, int limit, long[][] link) {
    int input = 0;
    long from = position;
    while (from >= links.get(input).size()) {
      from -= links.get(input++).size();
    }
    List<Binding> bindings = source.links().get(input).bindings();
    long[][] columns =
        scratch.columns(bindings.stream().mapToInt(Binding::column).max().orElseThrow() + 1);
    Arrays.setAll(link, at -> columns[bindings.get(at).column()]);
    return links.get(input).read(from, limit, columns);
  }

  @Override
  public void close() {
    chunkStart = -1;
    if (unionFind != null) {
      unionFind.close();
      unionFind = null;
    }
  }
}
