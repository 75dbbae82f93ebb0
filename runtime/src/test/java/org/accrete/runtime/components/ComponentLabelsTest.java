package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

final class ComponentLabelsTest {
  @Test
  void eachComponentFindsItsOwnLabelOrNone() {
    long[] dense = LongStream.range(0, 9_000).filter(each -> each % 7 != 3).toArray();
    long[] alone = {-5, -3_000_000_000L, -70_000};
    long[] asked =
        LongStream.concat(
                LongStream.of(-3_000_000_001L, -3_000_000_000L, -1_000_000, -70_000),
                LongStream.range(-40, 14_000))
            .toArray();
    long[] labelled =
        LongStream.concat(Arrays.stream(alone), Arrays.stream(dense)).sorted().toArray();
    long[][] rows = {asked.clone(), asked};

    try (ComponentLabels labels = new ComponentLabels(new NativeMemory())) {
      labels.add(List.of(file(dense)));
      labels.add(List.of(file(alone)));
      labels.finish();
      int count = asked.length;
      assertEquals(labelled.length, labels.replace(rows, count, new int[count], new int[count]));
    }

    assertArrayEquals(labelled, Arrays.copyOf(rows[0], labelled.length));
    assertArrayEquals(labelsOf(labelled), Arrays.copyOf(rows[1], labelled.length));
  }

  private static long[] labelsOf(long[] components) {
    return Arrays.stream(components).map(each -> 1 - 3 * each).toArray();
  }

  private static TableFile file(long[] components) {
    SymbolDictionary symbols = new SymbolDictionary();
    long[][] columns = {components, labelsOf(components)};
    RowBlock rows =
        new RowBlock(List.of(Type.NUMBER, Type.NUMBER), columns, components.length, symbols);
    return TableImage.unordered(rows, new NativeMemory()).open(symbols);
  }
}
