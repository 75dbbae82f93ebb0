package org.accrete.workloads.direct;

import static org.accrete.workloads.direct.HaloMembership.NO_HALO;

import java.util.Arrays;
import java.util.Map;
import org.accrete.core.rows.RowSource;

/** The answer of {@code rules/lineage.dl}, by walking back from one galaxy at a time. */
final class LineageTraversal implements DirectAlgorithm {
  private static final int THRESHOLD = 10;
  private static final int UNMATCHED = -1;

  private final DenseIds particles = new DenseIds();
  private final DenseIds haloes = new DenseIds();
  private final int[] galaxies;
  private final HaloMembership membership;

  /** For a matched halo, where its list begins in {@link #progenitors}; NO_HALO ends each list. */
  private final int[] firstProgenitor;

  private final IntList progenitors = new IntList();
  private final int[] shared;
  private final IntList candidates = new IntList();

  /** The last galaxy that each halo was found to be an ancestor of. */
  private final int[] ancestorOf;

  /** Pairs of galaxy and halo. */
  private final IntList ancestors = new IntList();

  /** Triples of galaxy, particle and halo. */
  private final IntList origins = new IntList();

  private long joined;

  LineageTraversal(RowSource member, RowSource galaxy) {
    galaxies = haloes.distinct(galaxy);
    membership = new HaloMembership(member, particles, haloes);
    firstProgenitor = new int[haloes.size()];
    shared = new int[haloes.size()];
    ancestorOf = new int[haloes.size()];
  }

  @Override
  public long run() {
    Arrays.fill(firstProgenitor, UNMATCHED);
    Arrays.fill(ancestorOf, NO_HALO);
    progenitors.clear();
    ancestors.clear();
    origins.clear();
    joined = 0;
    for (int galaxy : galaxies) {
      findAncestors(galaxy);
      findOrigins(galaxy);
    }
    return joined;
  }

  private void findAncestors(int galaxy) {
    int next = ancestors.size() + 1;
    addAncestor(galaxy, galaxy);
    for (; next < ancestors.size(); next += 2) {
      int halo = ancestors.get(next);
      if (firstProgenitor[halo] == UNMATCHED) {
        match(halo);
      }
      for (int at = firstProgenitor[halo]; progenitors.get(at) != NO_HALO; at++) {
        addAncestor(galaxy, progenitors.get(at));
      }
    }
  }

  private void addAncestor(int galaxy, int halo) {
    if (ancestorOf[halo] != galaxy) {
      ancestorOf[halo] = galaxy;
      ancestors.add(galaxy);
      ancestors.add(halo);
    }
  }

  private void match(int halo) {
    firstProgenitor[halo] = progenitors.size();
    int snapshot = membership.snapshotOf[halo];
    if (snapshot > 0) {
      int[] members = membership.members[snapshot];
      int[] before = membership.haloOf[snapshot - 1];
      int[] beforeThat = membership.haloOf[Math.max(0, snapshot - 2)];
      for (int at = membership.starts[halo], end = membership.ends[halo]; at < end; at++) {
        int earlier = before[members[at]];
        if (earlier == NO_HALO) {
          earlier = beforeThat[members[at]];
        }
        if (earlier != NO_HALO && shared[earlier]++ == 0) {
          candidates.add(earlier);
        }
      }
      joined += membership.ends[halo] - membership.starts[halo];
    }
    while (candidates.size() > 0) {
      int earlier = candidates.pop();
      if (shared[earlier] >= THRESHOLD) {
        progenitors.add(earlier);
      }
      shared[earlier] = 0;
    }
    progenitors.add(NO_HALO);
  }

  /** Goes forward in time with the particles that have not arrived yet. All do, in the galaxy. */
  private void findOrigins(int galaxy) {
    int[] waiting =
        Arrays.copyOfRange(
            membership.members[membership.snapshotOf[galaxy]],
            membership.starts[galaxy],
            membership.ends[galaxy]);
    for (int snapshot = 0, count = waiting.length; count > 0; snapshot++) {
      int[] haloOf = membership.haloOf[snapshot];
      int stillWaiting = 0;
      for (int i = 0; i < count; i++) {
        int halo = haloOf[waiting[i]];
        if (halo != NO_HALO && ancestorOf[halo] == galaxy) {
          origins.add(galaxy);
          origins.add(waiting[i]);
          origins.add(halo);
        } else {
          waiting[stillWaiting++] = waiting[i];
        }
      }
      joined += count;
      count = stillWaiting;
    }
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    long[] haloIds = haloes.sparse();
    OutputDigest.Accumulator ancestor = new OutputDigest.Accumulator();
    for (int at = 0; at < ancestors.size(); at += 2) {
      ancestor.add(haloIds[ancestors.get(at)], haloIds[ancestors.get(at + 1)]);
    }
    OutputDigest.Accumulator origin = new OutputDigest.Accumulator();
    for (int at = 0; at < origins.size(); at += 3) {
      int halo = origins.get(at + 2);
      origin.add(
          haloIds[origins.get(at)],
          particles.sparse()[origins.get(at + 1)],
          membership.snapshotOf[halo],
          haloIds[halo]);
    }
    return Map.of("ancestor", ancestor.answer(), "origin", origin.answer());
  }
}
