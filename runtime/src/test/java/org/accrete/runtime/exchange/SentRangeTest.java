package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentRangeTest {
  @ParameterizedTest
  @ValueSource(longs = {0, -1, 7, Long.MIN_VALUE, Long.MAX_VALUE - 2})
  void itContainsJustTheConsecutiveValuesThatWereSent(long least) {
    SentRange range = new SentRange();
    assertFalse(range.containsAll(new long[] {least}, 1));
    range.extend(new long[] {least + 1, least + 2, least, least + 4, least + 3}, 4);

    for (long near : new long[] {least, 0, Long.MIN_VALUE, least + Long.MIN_VALUE}) {
      for (long value : LongStream.range(-6, 6).map(offset -> near + offset).toArray()) {
        assertEquals(
            least <= value && value <= least + 2,
            range.containsAll(new long[] {least, value}, 2),
            "for " + value);
      }
    }
  }
}
