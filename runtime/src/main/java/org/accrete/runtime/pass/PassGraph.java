package org.accrete.runtime.pass;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.operator.PlanFragment;

/**
 * A stage without recursion, as passes that each have a task for every partition. Every node works
 * out the same one.
 *
 * <p>There is a pass for each channel, under the channel's number, and the last pass scans the
 * stage's inputs. The scan and the passes of exchanges evaluate rules, and leave their rows as
 * <i>runs</i>. A store's pass makes its table. Rows only ever go to a pass of a lower number.
 */
public final class PassGraph {
  /** Every pass has a task for each partition, which asks every node for rows. */
  private static final int MOST_CHANNELS = 24;

  private final FragmentedPlan fragmented;
  private final List<List<Integer>> consumers = new ArrayList<>();
  private final List<List<Integer>> producers = new ArrayList<>();

  public PassGraph(StagePlan plan) {
    fragmented = new FragmentedPlan(plan);
    for (int pass = 0; pass <= scan(); pass++) {
      producers.add(new ArrayList<>());
      consumers.add(
          fragmentsOf(pass).stream()
              .flatMap(PassGraph::channelsOf)
              .filter(channel -> !isStore(channel) || store(channel).seal().isPresent())
              .distinct()
              .sorted()
              .toList());
      for (int consumer : consumers.getLast()) {
        producers.get(consumer).add(pass);
      }
    }
  }

  /** Whether the plan can run in this way. */
  public static boolean fits(StagePlan plan) {
    return plan.pipelines().stream().allMatch(PassGraph::fits)
        && plan.stores().stream().allMatch(PassGraph::fits)
        && plan.stores().stream().anyMatch(store -> store.seal().isPresent())
        && new FragmentedPlan(plan).channels().size() <= MOST_CHANNELS;
  }

  private static boolean fits(Pipeline pipeline) {
    return pipeline.steps().stream().noneMatch(Step.ProbeStore.class::isInstance)
        && pipeline.source().relabelling().isEmpty()
        && !(pipeline.source() instanceof Source.Fired
            || pipeline.source() instanceof Source.Centres);
  }

  /** Sorting the store's rows for its seal must be enough to merge them. */
  private static boolean fits(Store store) {
    return store.seal().isEmpty()
        || (store.isSealedBy(Seal.Method.SORTED)
            && switch (store.merge()) {
              case SET, COLLECT -> true;
              case MIN, MAX ->
                  store.types().getLast() != Type.SYMBOL
                      && !store.seal().get().key().contains(store.types().size() - 1);
              default -> false;
            });
  }

  private static Stream<Integer> channelsOf(PlanFragment fragment) {
    return fragment.steps().stream()
        .flatMap(step ->
            switch (step) {
              case Step.Emit emit -> Stream.of(emit.store());
              case Step.Accumulate accumulate -> Stream.of(accumulate.store());
              case Step.Exchange _ -> Stream.of(fragment.exit());
              default -> Stream.empty();
            });
  }

  private List<PlanFragment> fragmentsOf(int pass) {
    if (pass < scan()) {
      return Stream.ofNullable(fragmented.fragmentsByExchange().get(pass)).toList();
    }
    return Stream.concat(
            fragmented.firingSources().stream().flatMap(each -> each.fragments().stream()),
            fragmented.accumulations().stream().flatMap(each -> each.fragments().stream()))
        .filter(PlanFragment::isFirst)
        .toList();
  }

  FragmentedPlan fragmented() {
    return fragmented;
  }

  /** The number of the last pass. */
  public int scan() {
    return fragmented.channels().size();
  }

  public boolean isStore(int pass) {
    return pass < fragmented.plan().stores().size();
  }

  Store store(int pass) {
    return fragmented.plan().stores().get(pass);
  }

  /**
   * Whether the pass pulls nothing but partial counts, of which each attempt leaves one for a group
   * and a slice, and whose slices are disjoint within an attempt.
   */
  boolean pullsCounts(int pass) {
    return isStore(pass)
        && fragmented.accumulations().stream()
            .filter(each -> each.number() == pass)
            .flatMap(each -> each.reduction().stream())
            .anyMatch(reduction -> !reduction.addsValues())
        && fragmented.plan().pipelines().stream()
            .flatMap(pipeline -> pipeline.steps().stream())
            .noneMatch(step -> step instanceof Step.Emit emit && emit.store() == pass);
  }

  /** The columns of the rows that the pass pulls. */
  public List<Type> types(int pass) {
    return pass == scan() ? List.of() : fragmented.channels().get(pass).types();
  }

  /** How the rows that the pass pulls are shared among its tasks. */
  Route route(int pass) {
    return pass == scan() ? new Route.Anywhere() : fragmented.channels().get(pass).route();
  }

  /** The passes that this one leaves runs for. */
  public List<Integer> consumers(int pass) {
    return consumers.get(pass);
  }

  /** The passes whose runs this one reads. Its inputs are all the tasks of each in turn. */
  public List<Integer> producers(int pass) {
    return producers.get(pass);
  }
}
