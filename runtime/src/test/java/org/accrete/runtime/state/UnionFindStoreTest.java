package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Store.Merge;
import org.junit.jupiter.api.Test;

class UnionFindStoreTest {
  private static final int VECTOR = 16;
  private static final int VERTICES = 600;
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER);

  private final ScratchBuffers scratch =
      new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR);
  private static final EliminationOrder ORDER =
      new EliminationOrder(Type.NUMBER, new SymbolDictionary());
  private final Random random = new Random(1);

  private record Link(long from, long to) {}

  @Test
  void aCheckpointConnectsAllThatWasMergedBeforeItThoughParentsChangeMeanwhile() {
    StoreState store = StoreState.of(Merge.LINK, TYPES, true, scratch);
    StoreState backup = StoreState.of(Merge.LINK, TYPES, true, scratch);
    List<Link> merged = new ArrayList<>();
    for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
      List<Link> due = List.copyOf(merged);
      store.beginCheckpoint();
      ByteSink out = new ByteSink();
      for (boolean more = true; more; ) {
        // Few keys at a time, and parents that are never seen again, so no loss is made good.
        for (int i = 0; i < 8; i++) {
          merged.add(new Link(2 * checkpoint + random.nextInt(4), 100 + merged.size()));
          merge(store, merged.getLast());
        }
        more = store.save(out);
        byte[] section = out.take();
        if (more) {
          backup.restore(ColumnCodec.reader(section));
        }
      }
      backup.pending().rewind(0, 0);
      List<Link> kept = fire(backup.pending(), Integer.MAX_VALUE, 1);
      kept.addAll(facts(backup));
      long[] least = leastLinked(kept);
      assertTrue(due.stream().allMatch(link -> least[(int) link.from()] == least[(int) link.to()]));
    }
  }

  @Test
  void aStoreThatIsLostAtTheFixpointGetsAllItsVerticesBack() {
    for (int trial = 0; trial < 20; trial++) {
      UnionFindStore teller = new UnionFindStore(TYPES, scratch);
      links(2 * VERTICES).forEach(link -> merge(teller, link));
      List<Link> pairs = fire(teller.pending(), Integer.MAX_VALUE, 1);
      UnionFindStore kept = new UnionFindStore(TYPES, scratch);
      UnionFindStore lost = new UnionFindStore(TYPES, scratch);
      hook(pairs, List.of(kept, lost));

      kept.pending().rewind(0, 0);
      UnionFindStore successor = new UnionFindStore(TYPES, scratch);
      hook(pairs.reversed(), List.of(kept, successor));
      List<Link> sealed = facts(kept);
      assertEquals(lost.facts().size(), successor.facts().size());
      sealed.addAll(facts(successor));
      assertArrayEquals(leastLinked(pairs), leastLinked(sealed));
    }
  }

  @Test
  void aVertexThatWasSavedAsItsOwnParentIsRestoredWithTheOneThatItGotLater() {
    long parent = ORDER.later(1, 2);
    long vertex = 3 - parent;
    StoreState store = StoreState.of(Merge.LINK, TYPES, true, scratch);
    StoreState backup = StoreState.of(Merge.LINK, TYPES, true, scratch);
    for (long offered : List.of(vertex, parent)) {
      merge(store, new Link(vertex, offered));
      store.beginCheckpoint();
      for (ByteSink out = new ByteSink(); store.save(out); ) {
        backup.restore(ColumnCodec.reader(out.take()));
      }
    }
    assertEquals(List.of(new Link(vertex, parent)), facts(backup));
  }

  @Test
  void aBetterParentIsRestoredButOnlyOnceItsPairHasBeen() {
    List<Long> ids =
        Stream.of(1L, 2L, 3L).sorted((a, b) -> ORDER.later(a, b) == a ? 1 : -1).toList();
    Link first = new Link(ids.get(0), ids.get(1));
    Link better = new Link(ids.get(0), ids.get(2));
    StoreState store = StoreState.of(Merge.LINK, TYPES, true, scratch);
    StoreState backup = StoreState.of(Merge.LINK, TYPES, true, scratch);
    for (Link link : List.of(first, better)) {
      merge(store, link);
      store.beginCheckpoint();
      for (ByteSink out = new ByteSink(); store.save(out); ) {
        backup.restore(ColumnCodec.reader(out.take()));
        assertTrue(facts(backup).equals(List.of(first)) || backup.pending().count() == 1);
      }
    }
    assertEquals(List.of(better), facts(backup));
  }

  /** Feeds the stores the pairs, and then their own, each to the store of its first vertex. */
  private static void hook(List<Link> pairs, List<UnionFindStore> stores) {
    List<Link> waiting = new ArrayList<>(pairs);
    while (!waiting.isEmpty()) {
      waiting.forEach(pair -> merge(stores.get((int) pair.from() % stores.size()), pair));
      waiting.clear();
      stores.forEach(store -> waiting.addAll(fire(store.pending(), Integer.MAX_VALUE, 1)));
    }
  }

  private static List<Link> facts(StoreState store) {
    List<Link> facts = new ArrayList<>();
    store.facts().forEachBlock(0, (rows, count) -> addAll(rows, count, facts));
    return facts;
  }

  private List<Link> links(int count) {
    return random
        .longs(count, 0, VERTICES)
        .mapToObj(from -> new Link(from, random.nextInt(VERTICES)))
        .toList();
  }

  private static void merge(StoreState store, Link link) {
    store.merge(new long[][] {{link.from()}, {link.to()}}, 1);
  }

  private static List<Link> fire(PendingFacts pending, int takes, int generation) {
    List<Link> fired = new ArrayList<>();
    long[][] rows = new long[2][VECTOR];
    for (int take = 0; take < takes && pending.count() > 0; take++) {
      addAll(rows, pending.take(VECTOR, rows), fired);
      pending.fired(generation);
    }
    return fired;
  }

  private static void addAll(long[][] rows, int count, List<Link> links) {
    for (int i = 0; i < count; i++) {
      links.add(new Link(rows[0][i], rows[1][i]));
    }
  }

  private static long[] leastLinked(List<Link> links) {
    long[] least = LongStream.range(0, 10 * VERTICES).toArray();
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Link link : links) {
        int from = (int) link.from();
        int to = (int) link.to();
        changed |= least[from] != least[to];
        least[from] = Math.min(least[from], least[to]);
        least[to] = least[from];
      }
    }
    return least;
  }
}
