package org.accrete.runtime.operator;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.runtime.state.HeavyHitterSketch;
import org.accrete.runtime.state.StoreIndex;
import org.jspecify.annotations.Nullable;

/**
 * Joins with the facts that a store holds now. Those that come later fire and find their own. A
 * store only appends keys, and a checkpoint keeps their order, so the join can be restored. It then
 * goes on with the values that it had read, since one that has improved fires by itself.
 */
final class StoreJoin extends ExpandingOperator {
  private final Step.ProbeStore step;
  private final long[][] keys;
  private final int[] next;
  private final int[] facts;
  private final boolean hasSymbolValues;

  /** Those of the step's bindings that read the column in which values improve. */
  private final List<Binding> improving;

  /** That column for the last output, which later steps may overwrite. */
  private final long[] values;

  private int valueCount;
  private @Nullable StoreIndex index;
  private @Nullable HeavyHitterSketch sketch;

  /** How many facts the store had when the join was opened. */
  private int visible;

  StoreJoin(
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      Step.ProbeStore step,
      Store store) {
    super(input, output, carried);
    this.step = step;
    keys = input.select(step.key());
    next = new int[input.capacity];
    facts = new int[output.capacity];
    List<Type> types = store.readTypes();
    improving =
        step.bindings().stream()
            .filter(
                binding -> store.merge() != Store.Merge.SET && binding.column() == types.size() - 1)
            .toList();
    hasSymbolValues = !improving.isEmpty() && types.getLast() == Type.SYMBOL;
    values = new long[improving.isEmpty() ? 0 : output.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    index = partition.lookup(step.store(), step.lookup());
    sketch = partition.heavyHitters(step.store()).orElse(null);
    index.first(keys, input.rows, next);
    visible = index.facts().size();
    current = 0;
  }

  @Override
  public void save(Cursor out) {
    out.put(visible);
    out.put(current);
    out.put(current < input.rows ? next[current] : StoreIndex.END);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    StoreIndex chains = Objects.requireNonNull(index);
    visible = Objects.checkIndex(in.nextInt(), visible + 1);
    current = in.nextInt();
    int resumeAt = in.nextInt();
    for (int row = current; row < input.rows; row++) {
      next[row] = row == current ? resumeAt : next[row];
      while (next[row] >= visible) {
        next[row] = chains.next(next[row]);
      }
    }
  }

  @Override
  public void saveImprovingValues(Cursor out) {
    for (int row = 0; row < valueCount; row++) {
      out.put(values[row], hasSymbolValues);
    }
  }

  @Override
  public void restoreImprovingValues(Cursor in) {
    for (int row = 0; row < valueCount; row++) {
      values[row] = in.next();
    }
    improving.forEach(
        binding -> System.arraycopy(values, 0, output.register(binding.register()), 0, valueCount));
  }

  @Override
  protected int expand() {
    if (index == null) {
      return 0;
    }
    int count = 0;
    while (current < input.rows && count < facts.length) {
      if (next[current] == StoreIndex.END) {
        current++;
      } else {
        parents[count] = current;
        facts[count++] = next[current];
        next[current] = index.next(next[current]);
      }
    }
    for (Binding binding : step.bindings()) {
      index.facts().gather(binding.column(), facts, count, output.register(binding.register()));
    }
    if (!improving.isEmpty()) {
      valueCount = count;
      System.arraycopy(output.register(improving.getFirst().register()), 0, values, 0, count);
    }
    if (sketch != null) {
      sketch.joining(index, facts, count);
    }
    return count;
  }
}
