package org.accrete.engine.store;

import java.util.List;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows of a {@link Source.Forest}, worked out a {@link Plot} at a time.
 *
 * <p>Invariant: the row at a position depends on nothing but the links and their order. So nothing
 * here is checkpointed: a cursor that was rewound, or restored elsewhere, has its plot worked out
 * again. A plot has two positions for each link, which is room for all its vertices.
 */
public final class Forest implements Feed, AutoCloseable {
  private final Source.Forest source;
  private final List<Feed> links;
  private final Scratch scratch;
  private final long plotPositions;
  private final long size;
  private @Nullable Plot plot;
  private long plotStart;
  private long nextLink;
  private int effort;
  private int joined;

  /** There is a feed for each of the source's links. */
  public Forest(Source.Forest source, List<Feed> links, Scratch scratch) {
    this.source = source;
    this.links = links;
    this.scratch = scratch;
    size = 2 * links.stream().mapToLong(Feed::size).sum();
    long plots = Math.max(1, Math.ceilDiv(size / 2, source.plotLinks()));
    plotPositions = 2 * Math.ceilDiv(size / 2, plots);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    Plot current = plotAt(from - from % plotPositions);
    joined = nextLink < plotEnd() / 2 ? uniteSome(current) : 0;
    effort = joined > 0 ? joined : current.nameSome();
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
    if (plot == null || rows == 0 || from + rows < plotStart + plot.size()) {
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
    return plot != null;
  }

  private Plot plotAt(long start) {
    if (plot == null || plotStart != start) {
      close();
      plotStart = start;
      plot = new Plot(source.type(), source.order(), (int) (plotEnd() - start) / 2, scratch);
      nextLink = start / 2;
    }
    return plot;
  }

  private long plotEnd() {
    return Math.min(size, plotStart + plotPositions);
  }

  private int uniteSome(Plot into) {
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
    if (plot != null) {
      plot.close();
      plot = null;
    }
  }
}
