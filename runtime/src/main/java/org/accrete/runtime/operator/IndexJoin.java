package org.accrete.runtime.operator;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.plan.Binding;
import org.accrete.core.table.Matches;

/** Joins with a sealed table. */
final class IndexJoin extends ExpandingOperator {
  private final IndexLookup search;
  private final Binding[] bindings;
  private final Matches matches;
  private final Consumer<Matches> narrowing;

  /** The {@code narrowing} may leave out some of each key's rows. */
  IndexJoin(
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      IndexLookup search,
      List<Binding> bindings,
      Consumer<Matches> narrowing) {
    super(input, output, carried);
    this.search = search;
    this.narrowing = narrowing;
    this.bindings = bindings.toArray(Binding[]::new);
    matches = new Matches(input.capacity, output.capacity);
  }

  @Override
  public void open(PartitionContext partition) {
    search.open(partition, matches);
    narrowing.accept(matches);
  }

  @Override
  public void save(Cursor out) {
    out.put(matches.run());
    out.put(matches.input());
    out.put(matches.produced());
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    matches.seek(in.nextInt(), in.nextInt(), in.nextInt());
  }

  @Override
  protected int expand() {
    int count = matches.advance(parents);
    for (Binding binding : bindings) {
      matches.read(binding.column(), output.register(binding.register()));
    }
    current = matches.isDone() ? input.rows : 0;
    return count;
  }
}
