package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * Joins a fact with a sliced table at once if it is already in the right partition, as all but the
 * hubs may be. In an exchange's queue, facts would lose the order in which they were fired. A hub
 * meets one slice here, and the others through the exchange.
 */
final class ColocatedJoinRewrite {
  private ColocatedJoinRewrite() {}

  /** The pipeline without its first exchange, if only hubs have any need of that. */
  static Optional<Pipeline> of(Pipeline pipeline, List<Store> stores) {
    List<Step> steps = new ArrayList<>(pipeline.steps());
    int at = (int) steps.stream().takeWhile(ColocatedJoinRewrite::staysPut).count();
    if (pipeline.source() instanceof Source.Fired(int store, List<Binding> bindings)
        && stores.get(store).route() instanceof Route.Hashed(List<Integer> columns)
        && at < steps.size()
        && steps.remove(at) instanceof Step.Exchange(Route.Sliced route)
        && route.key().size() == columns.size()
        && IntStream.range(0, columns.size())
            .allMatch(i -> bindings.contains(new Binding(columns.get(i), route.key().get(i))))) {
      return Optional.of(
          new Pipeline(pipeline.rule(), pipeline.registers(), pipeline.source(), steps));
    }
    return Optional.empty();
  }

  private static boolean staysPut(Step step) {
    return !(step instanceof Step.Exchange || step instanceof Step.Emit);
  }
}
