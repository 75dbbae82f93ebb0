package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SymbolDictionaryTest {
  /** Enough for some to share the half of their ids that is a hash. */
  private static final int MANY = 300_000;

  private final SymbolDictionary symbols = new SymbolDictionary();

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
  void aShortSymbolTakesLittleHeap() {
    internMany();
    assertTrue(symbols.heapBytes() < 48L * MANY);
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
}
