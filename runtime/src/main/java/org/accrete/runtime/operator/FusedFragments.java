package org.accrete.runtime.operator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Step;

/**
 * A fused plan's pipelines, cut before each probe of rows that must first be fetched. Rows wait at
 * a cut as they would in an exchange, and leave by a channel that is numbered after the stores.
 */
public final class FusedFragments {
  /**
   * The steps after a cut.
   *
   * @param key of the columns that arrive, those that hold the fetch's key
   */
  public record Continuation(PlanFragment fragment, FusedPlan.Fetch fetch, List<Integer> key) {}

  private final FusedPlan plan;
  private final Map<Integer, FusedPlan.Fetch> fetchByStore = new HashMap<>();
  private final List<PlanFragment> starts = new ArrayList<>();
  private final List<Continuation> continuations = new ArrayList<>();

  public FusedFragments(FusedPlan plan) {
    this.plan = plan;
    plan.fetches().stream()
        .filter(fetch -> !(fetch instanceof FusedPlan.Whole))
        .forEach(fetch -> fetchByStore.put(fetch.store(), fetch));
    plan.stage().pipelines().forEach(pipeline -> starts.add(cut(starts.size(), pipeline)));
  }

  public FusedPlan plan() {
    return plan;
  }

  /** Each pipeline's first fragment. */
  public List<PlanFragment> starts() {
    return starts;
  }

  /** In the order of their channels. */
  public List<Continuation> continuations() {
    return continuations;
  }

  private PlanFragment cut(int number, Pipeline pipeline) {
    List<Step> steps = new ArrayList<>();
    for (Step step : pipeline.steps()) {
      fetchingProbe(step).ifPresent(_ -> steps.add(new Step.Exchange(new Route.Anywhere())));
      steps.add(step);
    }
    List<NavigableSet<Integer>> live = RegisterLiveness.liveAfterEach(steps, List.of());
    int end = steps.size();
    int exit = -1;
    for (int at = end - 1; ; at--) {
      if (at >= 0 && !(steps.get(at) instanceof Step.Exchange)) {
        continue;
      }
      List<Integer> carried = at < 0 ? List.of() : List.copyOf(live.get(at));
      List<Binding> entry = at < 0 ? pipeline.source().bindings() : PlanFragment.inOrder(carried);
      PlanFragment fragment =
          new PlanFragment(
              number,
              pipeline,
              at < 0,
              entry,
              List.copyOf(steps.subList(at + 1, end)),
              live.subList(at + 1, end),
              exit,
              0);
      if (at < 0) {
        return fragment;
      }
      Step.ProbeStore probe = fetchingProbe(steps.get(at + 1)).orElseThrow();
      FusedPlan.Fetch fetch = requireNonNull(fetchByStore.get(probe.store()));
      exit = plan.stage().stores().size() + continuations.size();
      end = at + 1;
      continuations.add(
          new Continuation(
              fragment, fetch, keyRegisters(probe, fetch).map(carried::indexOf).toList()));
    }
  }

  private Stream<Integer> keyRegisters(Step.ProbeStore probe, FusedPlan.Fetch fetch) {
    List<Integer> lookup = plan.stage().stores().get(probe.store()).lookups().get(probe.lookup());
    return fetch instanceof FusedPlan.ByKey byKey
        ? byKey.key().stream()
            .map(byKey.columns()::indexOf)
            .map(lookup::indexOf)
            .map(probe.key()::get)
        : Stream.empty();
  }

  private Optional<Step.ProbeStore> fetchingProbe(Step step) {
    Step first = step instanceof Step.Aggregate aggregate ? aggregate.steps().getFirst() : step;
    return first instanceof Step.ProbeStore probe && fetchByStore.containsKey(probe.store())
        ? Optional.of(probe)
        : Optional.empty();
  }
}
