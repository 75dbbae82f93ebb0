package org.accrete.engine.pipeline;

import org.accrete.base.table.TableFile;
import org.accrete.language.plan.Binding;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Fusion}. A vector in which some row faults, or which binds a key or a symbol, is
 * left to the operators that it stands in for.
 */
final class FusedProbe implements Operator {
  private final TableProbe probe;
  private final Fusion fusion;
  private final Fusion.Loop loop;
  private final long[] fields;
  private final int[] runs;
  private @Nullable TableFile file;

  /** Whether the last vector's computations are done. */
  boolean computed;

  FusedProbe(TableProbe probe, Fusion fusion) {
    this.probe = probe;
    this.fusion = fusion;
    loop = fusion.loop();
    fields = new long[4 * fusion.bindings().size()];
    runs = new int[3 * (probe.output.capacity + 1)];
    probe.output.select(fusion.live());
  }

  @Override
  public void open(Site site) {
    probe.open(site);
    file = probe.file;
    int at = 0;
    for (Binding binding : fusion.bindings()) {
      if (file != null && !file.describe(binding.column(), fields, 4 * at++)) {
        file = null;
      }
    }
  }

  @Override
  public boolean advance(Site site, int generation) {
    computed = file != null && runLoop(file);
    return computed ? probe.current < probe.input.rows : probe.advance(site, generation);
  }

  private boolean runLoop(TableFile table) {
    int count = 0;
    int end = 0;
    int current = probe.current;
    int produced = probe.produced;
    for (; current < probe.input.rows; current++) {
      int group = probe.search.groups[current];
      if (group != TableFile.ABSENT) {
        int start = table.start(group) + produced;
        int left = table.start(group + 1) - start;
        int run = Math.min(left, probe.output.capacity - count);
        runs[end++] = current;
        runs[end++] = start;
        runs[end++] = run;
        count += run;
        if (run < left) {
          produced += run;
          break;
        }
        produced = 0;
      }
    }
    try {
      loop.run(fields, runs, end, probe.input.registers, probe.output.registers);
    } catch (ArithmeticException fault) {
      return false;
    }
    probe.current = current;
    probe.produced = produced;
    probe.output.rows = count;
    return true;
  }
}
