package org.accrete.engine.pipeline;

import java.util.Collection;
import org.accrete.engine.store.HubWatch;
import org.accrete.engine.store.Lookup;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Step;
import org.jspecify.annotations.Nullable;

/** Joins with the facts that a store holds now. Those that come later fire and find their own. */
final class StoreProbe extends Expansion {
  private final Step.ProbeStore step;
  private final long[][] keys;
  private final int[] next;
  private final int[] facts;
  private @Nullable Lookup lookup;
  private @Nullable HubWatch watch;

  StoreProbe(Vector input, Vector output, Collection<Integer> carried, Step.ProbeStore step) {
    super(input, output, carried);
    this.step = step;
    keys = input.select(step.key());
    next = new int[input.capacity];
    facts = new int[output.capacity];
  }

  @Override
  public void open(Site site) {
    lookup = site.lookup(step.store(), step.lookup());
    watch = site.watch(step.store()).orElse(null);
    lookup.first(keys, input.rows, next);
    current = 0;
  }

  @Override
  protected int expand() {
    if (lookup == null) {
      return 0;
    }
    int count = 0;
    while (current < input.rows && count < facts.length) {
      if (next[current] == Lookup.END) {
        current++;
      } else {
        parents[count] = current;
        facts[count++] = next[current];
        next[current] = lookup.next(next[current]);
      }
    }
    for (Binding binding : step.bindings()) {
      lookup.facts().gather(binding.column(), facts, count, output.register(binding.register()));
    }
    if (watch != null) {
      watch.joining(lookup, facts, count);
    }
    return count;
  }
}
