package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

final class BroadcastFetchTest {
  private final TableImage image =
      TableImage.unordered(
          new RowBlock(List.of(Type.NUMBER), new long[][] {{7}}, 1, new SymbolDictionary()),
          new NativeMemory());
  private final List<Part> parts =
      IntStream.range(0, 1200).mapToObj(partition -> image.part(1, partition, 0)).toList();
  private final BroadcastFetch fetch = new BroadcastFetch(parts, 0.5);
  private final List<Integer> asked = new ArrayList<>();

  @Test
  void aNodeAsksForAFewPartsFromItsOwnPlaceOn() {
    assertFalse(advance(_ -> false));
    assertEquals(IntStream.range(600, 600 + BroadcastFetch.MOST_ASKED).boxed().toList(), asked);
  }

  @Test
  void aLatePartHoldsUpNoOther() {
    assertFalse(advance(partition -> partition != 601));
    assertEquals(1199, fetch.takeArrived().size());
    assertTrue(advance(_ -> true));
    assertEquals(1, fetch.takeArrived().size());
    assertEquals(List.of(601), asked);
  }

  private boolean advance(IntPredicate isHere) {
    asked.clear();
    return fetch.advance(part -> {
      asked.add(part.partition());
      return Optional.of(image.bytes()).filter(_ -> isHere.test(part.partition()));
    });
  }
}
