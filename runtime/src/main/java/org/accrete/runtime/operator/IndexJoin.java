package org.accrete.runtime.operator;

import java.util.Collection;
import java.util.List;
import org.accrete.core.plan.Binding;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/** Joins with a sealed table. */
final class IndexJoin extends ExpandingOperator {
  private final IndexLookup search;
  private final Binding[] bindings;
  private final int[] positions;
  private @Nullable TableFile file;

  /** How many of the current row's matches have been produced. */
  private int produced;

  IndexJoin(
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      IndexLookup search,
      List<Binding> bindings) {
    super(input, output, carried);
    this.search = search;
    this.bindings = bindings.toArray(Binding[]::new);
    positions = new int[output.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    file = search.run(partition);
    current = file == null ? input.rows : 0;
    produced = 0;
  }

  @Override
  protected int expand() {
    if (file == null) {
      return 0;
    }
    int count = match(file);
    for (Binding binding : bindings) {
      long[] values = output.register(binding.register());
      if (file.isKey(binding.column())) {
        int[] groups = new int[count];
        for (int i = 0; i < count; i++) {
          groups[i] = search.groups[parents[i]];
        }
        file.gather(binding.column(), groups, count, values);
      } else {
        file.gather(binding.column(), positions, count, values);
      }
    }
    return count;
  }

  private int match(TableFile file) {
    int count = 0;
    for (; current < input.rows; current++) {
      int group = search.groups[current];
      if (group != TableFile.ABSENT) {
        int start = file.start(group) + produced;
        int left = file.start(group + 1) - start;
        int run = Math.min(left, positions.length - count);
        for (int i = 0; i < run; i++) {
          positions[count + i] = start + i;
          parents[count + i] = current;
        }
        count += run;
        if (run < left) {
          produced += run;
          break;
        }
        produced = 0;
      }
    }
    return count;
  }
}
