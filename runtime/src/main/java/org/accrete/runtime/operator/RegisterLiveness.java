package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Step;

/**
 * Which registers a step reads and writes, and so which ones the rows must still carry after it.
 */
final class RegisterLiveness {
  private RegisterLiveness() {}

  /** For each step, the registers needed after it. An exchange also carries its key. */
  static List<NavigableSet<Integer>> liveAfterEach(List<Step> steps, List<Integer> atEnd) {
    List<NavigableSet<Integer>> after = new ArrayList<>();
    NavigableSet<Integer> live = new TreeSet<>(atEnd);
    for (Step step : steps.reversed()) {
      if (step instanceof Step.Exchange) {
        live.addAll(reads(step));
      }
      after.addFirst(new TreeSet<>(live));
      writes(step).forEach(live::remove);
      live.addAll(reads(step));
    }
    return after;
  }

  static List<Integer> reads(Step step) {
    return switch (step) {
      case Step.Aggregate aggregate -> {
        Set<Integer> read = new TreeSet<>(List.of(aggregate.value()));
        aggregate.steps().forEach(inner -> read.addAll(reads(inner)));
        aggregate.steps().forEach(inner -> writes(inner).forEach(read::remove));
        read.remove(aggregate.row());
        yield List.copyOf(read);
      }
      case Step.Probe probe -> probe.key();
      case Step.ProbeStore probe -> probe.key();
      case Step.Seek seek -> with(seek.key(), seek.equal().register());
      case Step.AntiSeek antiSeek -> with(antiSeek.key(), antiSeek.equal().register());
      case Step.Exists exists -> exists.key();
      case Step.Count count -> count.key();
      case Step.Select select -> with(select.options(), select.choice());
      case Step.ProbeOneOf(int choice, List<Step.Probe> probes) ->
          with(probes.stream().flatMap(probe -> probe.key().stream()).toList(), choice);
      case Step.Compute compute -> compute.value().registers();
      case Step.Filter filter -> filter.test().registers();
      case Step.DropBeaten drop -> List.of(drop.component(), drop.seed());
      case Step.Range range when range.step() == Step.Range.TOWARDS ->
          List.of(range.from(), range.to());
      case Step.Range range -> List.of(range.from(), range.to(), range.step());
      case Step.Exchange(Route.Hashed hashed) -> hashed.key();
      case Step.Exchange(Route.Sliced sliced) ->
          Stream.concat(sliced.key().stream(), sliced.spread().stream()).toList();
      case Step.Exchange _, Step.PartitionNumber _ -> List.of();
      case Step.Emit emit -> emit.registers();
      case Step.Accumulate accumulate -> accumulate.registers();
    };
  }

  static List<Integer> writes(Step step) {
    return switch (step) {
      case Step.Probe probe -> probe.bindings().stream().map(Binding::register).toList();
      case Step.ProbeStore probe -> probe.bindings().stream().map(Binding::register).toList();
      case Step.Seek seek -> seek.bindings().stream().map(Binding::register).toList();
      case Step.Exists exists -> List.of(exists.register());
      case Step.Count count -> List.of(count.register());
      case Step.Select select -> List.of(select.register());
      case Step.ProbeOneOf oneOf -> writes(oneOf.probes().getFirst());
      case Step.Compute compute -> List.of(compute.register());
      case Step.PartitionNumber partitionNumber -> List.of(partitionNumber.register());
      case Step.Range range -> List.of(range.register());
      case Step.Aggregate aggregate -> List.of(aggregate.register());
      case Step.AntiSeek _,
          Step.Filter _,
          Step.DropBeaten _,
          Step.Exchange _,
          Step.Emit _,
          Step.Accumulate _ ->
          List.of();
    };
  }

  private static List<Integer> with(List<Integer> registers, int last) {
    return Stream.concat(registers.stream(), Stream.of(last)).toList();
  }
}
