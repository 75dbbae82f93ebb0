package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;
import org.accrete.core.table.Statistics.ColumnBounds;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.exchange.Channel;

/**
 * What a scan's first filters require of its columns, so that it can skip blocks by their bounds
 * (zone maps). It looks only at comparisons of registers and constants, and at none that follows
 * any other step, so a skipped row could not have met an error.
 */
record ScanBounds(List<Limit> limits) {
  private static final Set<ScalarOperator> COMPARISONS =
      Set.of(
          ScalarOperator.EQUAL,
          ScalarOperator.NOT_EQUAL,
          ScalarOperator.LESS,
          ScalarOperator.LESS_OR_EQUAL,
          ScalarOperator.GREATER,
          ScalarOperator.GREATER_OR_EQUAL);

  /** No row passes unless its value in the column is within the bounds. */
  record Limit(int column, ColumnBounds bounds) {}

  /** Those of its filters, or else its {@link TopKBounds}. */
  static ScanBounds of(
      List<Binding> bindings, List<Step> steps, List<Channel> channels, List<TableFile> files) {
    return TopKBounds.of(bindings, steps, channels, files).orElseGet(() -> of(bindings, steps));
  }

  static ScanBounds of(List<Binding> bindings, List<Step> steps) {
    List<Limit> limits = new ArrayList<>();
    for (Step step : steps) {
      if (!(step instanceof Step.Filter(Expression.Apply test))
          || !COMPARISONS.contains(test.operator())
          || !test.operands().stream().allMatch(ScanBounds::isPlain)) {
        break;
      }
      for (int side = 0; side < 2; side++) {
        if (test.operands().get(side) instanceof Expression.Register register
            && test.operands().get(1 - side) instanceof Expression.Constant(long bits, Type type)) {
          ColumnBounds passing = passing(test.operator(), side == 0, type.sortable(bits));
          bindings.stream()
              .filter(binding -> binding.register() == register.index())
              .forEach(binding -> limits.add(new Limit(binding.column(), passing)));
        }
      }
    }
    return new ScanBounds(limits);
  }

  private static boolean isPlain(Expression operand) {
    return operand instanceof Expression.Register
        || operand instanceof Expression.Constant
        || operand instanceof Expression.Text;
  }

  /** A strict bound that overflows admits everything, which is safe. */
  private static ColumnBounds passing(
      ScalarOperator operator, boolean registerFirst, long constant) {
    return switch (operator) {
      case EQUAL -> new ColumnBounds(constant, constant);
      case LESS -> registerFirst ? upTo(constant - 1) : from(constant + 1);
      case LESS_OR_EQUAL -> registerFirst ? upTo(constant) : from(constant);
      case GREATER -> passing(ScalarOperator.LESS, !registerFirst, constant);
      case GREATER_OR_EQUAL -> passing(ScalarOperator.LESS_OR_EQUAL, !registerFirst, constant);
      default -> ColumnBounds.UNKNOWN;
    };
  }

  static ColumnBounds upTo(long greatest) {
    return new ColumnBounds(Long.MIN_VALUE, greatest);
  }

  static ColumnBounds from(long least) {
    return new ColumnBounds(least, Long.MAX_VALUE);
  }

  /** False only if none of these rows can pass. */
  boolean admit(TableFile file, int fromRow, int toRow) {
    return limits.stream()
        .allMatch(limit -> limit.bounds.overlap(file.bounds(limit.column, fromRow, toRow)));
  }
}
