package org.accrete.core.plan;

import java.util.List;

/**
 * One thing that a {@link Pipeline} does to its rows. Probes see only the partition that the row is
 * in, so the planner puts an {@link Exchange} before those that need another.
 */
public sealed interface Step {
  /** One row for each row of the table whose key equals the registers. An empty key matches all. */
  record Probe(long table, List<Integer> key, List<Binding> bindings) implements Step {}

  /** As {@link Probe}, against what a store holds now, by one of its lookups. */
  record ProbeStore(int store, int lookup, List<Integer> key, List<Binding> bindings)
      implements Step {}

  /**
   * As {@link Probe}, for only those of the key's rows whose column equals the register. Finding
   * them costs a pass over all of the key's rows, which consecutive rows with the same key share.
   */
  record Seek(long table, List<Integer> key, Binding equal, List<Binding> bindings)
      implements Step {}

  /** Keeps the rows for which a {@link Seek} would find nothing. */
  record AntiSeek(long table, List<Integer> key, Binding equal) implements Step {}

  /** Sets the register to the number 1 if the table has the key, and to 0 if not. */
  record Exists(long table, List<Integer> key, int register) implements Step {}

  /**
   * Sets the register to the number of rows that the table stores for the key, repeats included.
   */
  record Count(long table, List<Integer> key, int register) implements Step {}

  /** Copies to the register that one of the options whose position is in {@code choice}. */
  record Select(int choice, List<Integer> options, int register) implements Step {}

  /**
   * Takes each row through that one of the probes whose position is in {@code choice}. They all set
   * the same registers.
   */
  record ProbeOneOf(int choice, List<Probe> probes) implements Step {}

  /** Sets the register. A row that fails is dropped, and the {@link EvaluationError} recorded. */
  record Compute(int register, Expression value) implements Step {}

  /** Sets the register to the number of the partition that the row is in. */
  record PartitionNumber(int register) implements Step {}

  /** Keeps the rows where the test is not 0. Errors are treated as by {@link Compute}. */
  record Filter(Expression test) implements Step {}

  /**
   * May drop a row if another that comes this way has the same component and a better seed. The
   * pipeline's source has a {@link Relabelling}, which numbers the components. The seeds are no
   * symbols.
   */
  record DropBeaten(int component, int seed, Store.Merge merge) implements Step {}

  /**
   * One row for each of {@code from}, {@code from + step}, ... short of {@code to}, all registers
   * of one numeric type. A {@code step} of {@link #TOWARDS} counts up or down by one. A step whose
   * value is zero yields {@code from} alone, unless that equals {@code to}.
   */
  record Range(int register, int from, int to, int step) implements Step {
    public static final int TOWARDS = -1;
  }

  /**
   * Takes each row through the inner steps, which neither exchange nor emit, and sets the register
   * to a function of the rows that come out. If none does, a count or a sum is 0, and otherwise the
   * row is dropped. Errors are treated as by {@link Compute}.
   *
   * @param row a spare number register, by which inner rows are traced to their outer one
   * @param value the register that is aggregated; any at all for a count
   */
  record Aggregate(Function function, List<Step> steps, int row, int value, int register)
      implements Step {
    public enum Function {
      COUNT,
      SUM,
      MIN,
      MAX,
      MEAN,
      /** It needs two rows. */
      STDDEV
    }
  }

  /** Moves the row, with the registers that later steps read, to other partitions. */
  record Exchange(Route route) implements Step {}

  /** Sends these registers as a row to a store, along the store's route. The row also goes on. */
  record Emit(int store, List<Integer> registers) implements Step {}

  /**
   * Reduces the distinct rows of these registers where they are made, and sends the store only
   * their {@linkplain Reduction.Phase#PARTIAL partial aggregates}. If the store has no reduction,
   * it only removes repeats. It is the last step.
   *
   * <p>All pipelines that accumulate for one store scan one table that is routed by its key, and
   * have no exchange. For a reduction, they put that key in the same places among these registers.
   * So equal rows follow from one key of the table, and slices of its keys have no row in common.
   */
  record Accumulate(int store, List<Integer> registers) implements Step {}
}
