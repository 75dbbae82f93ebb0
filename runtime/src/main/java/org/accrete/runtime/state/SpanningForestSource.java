package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows of a {@link Source.LocalComponents}, worked out a {@link LocalUnionFind} at
 * a time.
 *
 * <p>Invariant: the row at a position depends on nothing but the links and their order. So nothing
 * here is checkpointed: a cursor that was rewound, or restored elsewhere, has its plot worked out
 * again. A plot has two positions for each link, which is room for all its vertices.
 */
public final class SpanningForestSource implements FactSource, AutoCloseable {
  private final Source.LocalComponents source;
  private final List<FactSource> links;
  private final ScratchBuffers scratch;
  private final long plotPositions;
  private final long size;
  private @Nullable LocalUnionFind unionFind;
  private long plotStart;
  private long nextLink;
  private int effort;
  private int joined;

  /** There is a feed for each of the source's links. */
  public SpanningForestSource(
      Source.LocalComponents source, List<FactSource> links, ScratchBuffers scratch) {
    this.source = source;
    this.links = links;
    this.scratch = scratch;
    size = 2 * links.stream().mapToLong(FactSource::size).sum();
    long plots = Math.max(1, Math.ceilDiv(size / 2, source.chunkLinks()));
    plotPositions = 2 * Math.ceilDiv(size / 2, plots);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    LocalUnionFind current = plotAt(from - from % plotPositions);
    joined = nextLink < plotEnd() / 2 ? uniteSome(current) : 0;
    effort = joined > 0 ? joined : current.labelSome();
    if (effort > 0) {
      return 0;
    }
    int first = (int) (from - plotStart);
    int count = Math.min(limit, current.size() - first);
    current.read(first, count, columns);
    return count;
  }

  @Override
  public long after(long from, int rows) {
    if (unionFind == null || rows == 0 || from + rows < plotStart + unionFind.size()) {
      return from + rows;
    }
    close();
    return plotEnd();
  }

  @Override
  public Preparation preparation() {
    return new Preparation(effort, joined);
  }

  @Override
  public boolean holdsMemory() {
    return unionFind != null;
  }

  private LocalUnionFind plotAt(long start) {
    if (unionFind == null || plotStart != start) {
      close();
      plotStart = start;
      unionFind =
          new LocalUnionFind(source.type(), source.order(), (int) (plotEnd() - start) / 2, scratch);
      nextLink = start / 2;
    }
    return unionFind;
  }

  private long plotEnd() {
    return Math.min(size, plotStart + plotPositions);
  }

  private int uniteSome(LocalUnionFind into) {
    int feed = 0;
    long from = nextLink;
    while (from >= links.get(feed).size()) {
      from -= links.get(feed++).size();
    }
    List<Binding> ends = source.links().get(feed).bindings();
    int tail = ends.getFirst().column();
    int head = ends.getLast().column();
    long[][] columns = scratch.columns(Math.max(tail, head) + 1);
    int limit = (int) Math.min(scratch.vectorRows / 2, plotEnd() / 2 - nextLink);
    int count = links.get(feed).read(from, limit, columns);
    into.unite(columns[tail], columns[head], count);
    nextLink += count;
    return count;
  }

  @Override
  public void close() {
    if (unionFind != null) {
      unionFind.close();
      unionFind = null;
    }
  }
}
