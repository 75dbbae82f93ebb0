package org.accrete.runtime.components;

import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

final class CellComponentsTest {
  private static final int CELLS = 6_000;

  private final Random random = new Random(1);

  @Test
  void componentsOfRandomContactsAreNumberedByTheirSecondGreatestCells() {
    for (int contacts : List.of(1, 100, 2_500, 3_500, 30_000)) {
      expectNumbered(contacts, _ -> random.nextInt(CELLS / 2) * 2, _ -> random.nextInt(CELLS) | 1);
    }
  }

  @Test
  void soAreThoseOfPathsAndStarsWhoseContactsShareAVector() {
    expectNumbered(5_000, at -> at, at -> at + 1);
    expectNumbered(5_000, at -> 5_000 - at, at -> 5_002 - at);
    expectNumbered(5_000, _ -> random.nextInt(CELLS - 1), _ -> CELLS - 1);
  }

  private static void expectNumbered(int contacts, IntUnaryOperator left, IntUnaryOperator right) {
    int[] lefts = IntStream.range(0, contacts).map(left).toArray();
    int[] rights = IntStream.range(0, contacts).map(right).toArray();

    long[] found = cellsOf(IntStream.range(0, CELLS));
    try (CellComponents components = new CellComponents(new NativeMemory())) {
      // The greater cells may come first, and so get the lesser slots.
      components.add(
          nCopies(CellComponents.FIRST_FILES, file(lefts, rights, contacts - 1, contacts)));
      components.add(List.of(file(lefts, rights, 0, contacts)));
      components.finish();
      components.replace(found, CELLS, new int[CELLS]);
    }
    assertArrayEquals(numberByPropagation(lefts, rights), found);
  }

  private static TableFile file(int[] lefts, int[] rights, int from, int to) {
    SymbolDictionary symbols = new SymbolDictionary();
    long[][] ends = {
      cellsOf(Arrays.stream(lefts, from, to)), cellsOf(Arrays.stream(rights, from, to))
    };
    RowBlock rows = new RowBlock(List.of(Type.NUMBER, Type.NUMBER), ends, to - from, symbols);
    return TableImage.unordered(rows, new NativeMemory()).open(symbols);
  }

  private static long[] numberByPropagation(int[] lefts, int[] rights) {
    int[] least = IntStream.range(0, CELLS).toArray();
    boolean[] hasContact = new boolean[CELLS];
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int i = 0; i < lefts.length; i++) {
        changed |= least[lefts[i]] != least[rights[i]];
        least[lefts[i]] = least[rights[i]] = Math.min(least[lefts[i]], least[rights[i]]);
        hasContact[lefts[i]] = hasContact[rights[i]] = true;
      }
    }
    long[] numbers = cellsOf(IntStream.range(0, CELLS));
    int[] met = new int[CELLS];
    long[] byLeast = new long[CELLS];
    for (int cell = CELLS - 1, components = 0; cell >= 0; cell--) {
      if (++met[least[cell]] == 2) {
        byLeast[least[cell]] = components++;
      }
    }
    for (int cell = 0; cell < CELLS; cell++) {
      numbers[cell] = hasContact[cell] ? byLeast[least[cell]] : Relabelling.alone(numbers[cell]);
    }
    return numbers;
  }

  /** In two ranges, as after a rewind. */
  private static long[] cellsOf(IntStream numbers) {
    return numbers
        .mapToLong(each -> Relabelling.FIRST_CELL + each + (each < CELLS / 2 ? 0 : 1_000_000))
        .toArray();
  }
}
