package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

class SymbolDictionaryTest {
  /** Enough for some to share the half of their ids that is a hash. */
  private static final int MANY = 300_000;

  private final AtomicLong heapBytes = new AtomicLong();
  private final SymbolDictionary symbols = new SymbolDictionary(heapBytes::addAndGet);

  @Test
  void threadsThatRaceToAddTheSameSymbolsAgreeOnTheirIds() {
    List<long[]> byThread = IntStream.range(0, 4).parallel().mapToObj(_ -> internMany()).toList();
    long[] ids = byThread.getFirst();
    byThread.forEach(others -> assertArrayEquals(ids, others));
    IntStream.range(0, MANY).forEach(i -> assertEquals("halo" + i, symbols.text(ids[i])));
    assertTrue(
        Arrays.stream(ids).map(id -> id & SymbolDictionary.CONTENT_BITS).distinct().count() < MANY);
  }

  @Test
  void symbolsThatLeaveTheHeapAreLikeAnyOthers() {
    SymbolDictionary crowded =
        new SymbolDictionary(
            heapBytes::addAndGet,
            more -> heapBytes.get() + more > 1 << 20,
            new OffHeapSymbols(new NativeMemory(), Long.MAX_VALUE));
    List<long[]> byThread =
        IntStream.range(0, 4)
            .parallel()
            .mapToObj(
                _ -> IntStream.range(0, MANY).mapToLong(i -> crowded.intern("halo" + i)).toArray())
            .toList();
    long[] ids = byThread.getFirst();
    assertTrue(heapBytes.get() <= 1 << 20);
    byThread.forEach(others -> assertArrayEquals(ids, others));
    IntStream.range(0, MANY).forEach(i -> assertEquals("halo" + i, crowded.text(ids[i])));
    long[] last = {ids[0], ids[MANY - 1], crowded.intern(""), crowded.intern(new byte[1 << 20])};
    assertTrue(crowded.compare(last[0], last[1]) < 0);
    assertEquals(symbols.prefix(symbols.intern("halo" + (MANY - 1))), crowded.prefix(last[1]));
    ByteSink packed = new ByteSink();
    crowded.write(last, last.length, packed);
    ByteSink expected = new ByteSink();
    symbols.write(
        Arrays.stream(last).map(id -> symbols.intern(crowded.bytes(id))).toArray(),
        last.length,
        expected);
    assertArrayEquals(expected.take(), packed.take());
  }

  @Test
  void aShortSymbolTakesLittleHeap() {
    internMany();
    assertTrue(heapBytes.get() < 48L * MANY);
  }

  @Test
  void symbolsOfAnyLengthSurvivePacking() {
    List<String> texts = List.of("", "a", "b".repeat(1 << 20), "", "c", "d".repeat(262_140), "é");
    long[] ids = texts.stream().mapToLong(symbols::intern).toArray();
    ByteSink packed = new ByteSink();
    ColumnCodec.write(packed, Type.SYMBOL, ids, ids.length, symbols);
    SymbolDictionary elsewhere = new SymbolDictionary();
    ColumnCodec.read(ColumnCodec.reader(packed.take()), Type.SYMBOL, ids, ids.length, elsewhere);
    assertEquals(texts, Arrays.stream(ids).mapToObj(elsewhere::text).toList());
    assertArrayEquals(ids, texts.stream().mapToLong(elsewhere::intern).toArray());
    assertTrue(elsewhere.compare(ids[0], ids[1]) < 0 && elsewhere.compare(ids[6], ids[5]) > 0);
  }

  private long[] internMany() {
    return IntStream.range(0, MANY).mapToLong(i -> symbols.intern("halo" + i)).toArray();
  }

  @Test
  void aLongSymbolIsPackedOnceInAColumn() {
    SymbolDictionary from = new SymbolDictionary();
    List<String> texts =
        IntStream.range(0, 1000)
            .mapToObj(i -> i % 3 == 0 ? "short" + i : ("" + i % 2).repeat(100_000))
            .toList();
    ByteSink packed = new ByteSink();
    ColumnCodec.write(
        packed, Type.SYMBOL, texts.stream().mapToLong(from::intern).toArray(), 1000, from);
    assertTrue(packed.size() < 220_000);

    SymbolDictionary to = new SymbolDictionary();
    long[] ids = new long[1000];
    ColumnCodec.read(ColumnCodec.reader(packed.take()), Type.SYMBOL, ids, 1000, to);
    assertEquals(texts, Arrays.stream(ids).mapToObj(to::text).toList());
  }
}
