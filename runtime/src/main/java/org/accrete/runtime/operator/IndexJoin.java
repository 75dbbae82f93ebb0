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

  /** For each input row, its group and the next one, and the rows at which those start. */
  private final int[] groupBounds;

  private final long[] rowBounds;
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
    groupBounds = new int[2 * input.capacity];
    rowBounds = new long[2 * input.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    file = search.run(partition);
    current = file == null ? input.rows : 0;
    produced = 0;
    if (file != null) {
      for (int row = 0; row < input.rows; row++) {
        // An absent key gets an empty range.
        groupBounds[2 * row] = Math.max(0, search.groups[row]);
        groupBounds[2 * row + 1] = search.groups[row] + 1;
      }
      file.starts(groupBounds, 2 * input.rows, rowBounds);
    }
  }

  @Override
  public void save(Cursor out) {
    out.put(current);
    out.put(produced);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    current = in.nextInt();
    produced = in.nextInt();
  }

  @Override
  protected int expand() {
    if (file == null) {
      return 0;
    }
    int count = match();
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

  private int match() {
    int count = 0;
    for (; current < input.rows; current++) {
      int start = (int) rowBounds[2 * current] + produced;
      int left = (int) rowBounds[2 * current + 1] - start;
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
    return count;
  }
}
