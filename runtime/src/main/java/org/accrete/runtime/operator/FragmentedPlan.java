package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.table.KeyColumns;
import org.accrete.runtime.exchange.Channel;

/**
 * A stage's plan, cut at its exchanges into fragments that channels join. Every node works out the
 * same one, so they can name channels and firing sources by number.
 */
public final class FragmentedPlan {
  /** Somewhere that facts fire from, and the fragments that each of them starts. */
  public record FiringSource(Source source, List<PlanFragment> fragments) {
    /** See {@link DeferredColumns}. A scan starts exactly one fragment. */
    public List<Binding> deferred() {
      return DeferredColumns.in(fragments.getFirst());
    }
  }

  private static final int BYTES_PER_STORE = 2048;
  private static final int BYTES_PER_SOURCE = 256;

  private final StagePlan plan;
  private final Set<Long> probedTables;
  private final List<Optional<KeyedProbe>> keyedProbes = new ArrayList<>();
  private final List<Channel> channels = new ArrayList<>();
  private final Map<Integer, PlanFragment> fragmentsByExchange = new LinkedHashMap<>();
  private final List<FiringSource> firingSources = new ArrayList<>();
  private final List<Accumulation> accumulations = new ArrayList<>();

  public FragmentedPlan(StagePlan plan) {
    this.plan = plan;
    probedTables = probedBy(plan);
    for (Store store : plan.stores()) {
      keyedProbes.add(KeyedProbe.of(plan, channels.size()));
      channels.add(new Channel(store));
    }
    Map<Integer, List<PlanFragment>> accumulating = new TreeMap<>();
    for (int number = 0; number < plan.pipelines().size(); number++) {
      Pipeline pipeline = plan.pipelines().get(number);
      if (plan.isStreamed(pipeline)) {
        continue;
      } else if (!pipeline.steps().isEmpty()
          && pipeline.steps().getLast() instanceof Step.Accumulate last) {
        accumulating
            .computeIfAbsent(last.store(), _ -> new ArrayList<>())
            .add(splitAtExchanges(number, pipeline, false));
        continue;
      }
      Optional<Pipeline> shortcut = ColocatedJoinRewrite.of(pipeline, plan.stores());
      List<PlanFragment> fragments = firingSourceOf(pipeline.source()).fragments();
      fragments.add(splitAtExchanges(number, pipeline, shortcut.isPresent()));
      if (shortcut.isPresent()) {
        fragments.add(splitAtExchanges(number, shortcut.get(), false));
      }
    }
    fragmentsByExchange.forEach(this::addIntermediateSource);
    accumulating.forEach((store, each) -> accumulations.add(Accumulation.of(store, each, plan)));
  }

  private void addIntermediateSource(int channel, PlanFragment fragment) {
    firingSources.add(
        new FiringSource(new Source.Fired(channel, fragment.entry()), List.of(fragment)));
  }

  public StagePlan plan() {
    return plan;
  }

  /** The stores' channels, under the stores' numbers, and then those of exchanges. */
  public List<Channel> channels() {
    return channels;
  }

  /**
   * Whether this channel is an exchange's. Its rows normally pass straight through, but it has a
   * backlog, in which rows that would take too long are parked as facts.
   */
  public boolean isIntermediate(int channel) {
    return channel >= plan.stores().size();
  }

  /** The fragment that each exchange's channel leads to, those nearest to a store first. */
  public Map<Integer, PlanFragment> fragmentsByExchange() {
    return fragmentsByExchange;
  }

  /**
   * Roughly what a worker takes of the heap for every channel and source, before any row has
   * flowed.
   */
  public long heapBytes(int vectorRows, int partitions) {
    long columns = channels.stream().mapToLong(channel -> channel.types().size()).sum();
    return columns * vectorRows * Long.BYTES
        + (long) channels.size() * partitions * BYTES_PER_STORE
        + (long) firingSources.size() * partitions * BYTES_PER_SOURCE;
  }

  /** Their scans are not among the {@link #firingSources}. */
  public List<Accumulation> accumulations() {
    return accumulations;
  }

  public List<FiringSource> firingSources() {
    return firingSources;
  }

  /** Whether each row goes from the input straight to its last partition, as in an index build. */
  public boolean isOnePass() {
    return channels.stream().allMatch(Channel::isLastHop)
        && plan.pipelines().stream().noneMatch(pipeline -> recurs(pipeline.source()));
  }

  /**
   * Whether it is one pass that joins nothing, so that copying its rows costs as much as making
   * them.
   */
  public boolean onlyMovesRows() {
    return isOnePass() && plan.inputs().stream().noneMatch(table -> probes(table.id()));
  }

  /** The stores whose facts fire again and again, as rows arrive. */
  public IntStream recursiveStores() {
    return plan.pipelines().stream()
        .map(Pipeline::source)
        .filter(this::recurs)
        .mapToInt(source -> ((Source.Fired) source).store())
        .distinct();
  }

  /** Facts that never change, in a shallow recursion, are read once and in order like any input. */
  private boolean recurs(Source source) {
    return source instanceof Source.Fired fired
        && (!isShallow() || channels.get(fired.store()).improves());
  }

  /** Whether the stage looks up keys in the table, and so reads it in no order. */
  public boolean probes(long table) {
    return probedTables.contains(table);
  }

  private static Set<Long> probedBy(StagePlan plan) {
    return plan.pipelines().stream()
        .flatMap(pipeline -> pipeline.steps().stream())
        .flatMap(step ->
            switch (step) {
              case Step.Aggregate aggregate -> aggregate.steps().stream();
              case Step.ProbeOneOf oneOf -> oneOf.probes().stream();
              default -> Stream.of(step);
            })
        .flatMap(step ->
            switch (step) {
              case Step.Probe probe -> Stream.of(probe.table());
              case Step.Seek seek -> Stream.of(seek.table());
              case Step.AntiSeek antiSeek -> Stream.of(antiSeek.table());
              case Step.Exists exists -> Stream.of(exists.table());
              case Step.Count count -> Stream.of(count.table());
              default -> Stream.<Long>empty();
            })
        .collect(Collectors.toSet());
  }

  /**
   * Whether its recursions, if any, have few steps. No fact can then improve often, and facts are
   * quicker to fire in the order in which they lie than best first.
   */
  public boolean isShallow() {
    return plan.depth() == StagePlan.Depth.SHALLOW;
  }

  /** Whether the order in which facts fire decides how many of them there are. */
  public boolean firesBestFirst() {
    return !isShallow()
        && IntStream.range(0, plan.stores().size())
            .filter(this::fires)
            .mapToObj(store -> plan.stores().get(store).merge())
            .anyMatch(merge -> merge == Store.Merge.MIN || merge == Store.Merge.MAX);
  }

  /** Whether any pipeline starts from this store's facts. */
  public boolean fires(int store) {
    return firingSources.stream()
        .anyMatch(firingSource -> firesStore(firingSource.source(), store));
  }

  /** The index beside which the store keeps its facts, if there is one. */
  public Optional<KeyedProbe> keyedProbe(int store) {
    return keyedProbes.get(store);
  }

  /**
   * The stores that lie beside an index of more than so many rows, each with the columns by whose
   * hash that is ordered. A flood's store is left out, since it orders its offers itself.
   */
  public Map<Integer, KeyColumns> keysOfIndexesOver(long rows) {
    Map<Integer, KeyColumns> keys = new TreeMap<>();
    for (int number = 0; number < keyedProbes.size(); number++) {
      Store store = plan.stores().get(number);
      Optional<KeyedProbe> probe =
          keyedProbe(number).filter(each -> each.table().statistics().rows() > rows);
      if (probe.isPresent() && store.merge() != Store.Merge.FIRST) {
        keys.put(number, new KeyColumns(store.types(), probe.get().storeColumns()));
      }
    }
    return keys;
  }

  /**
   * Whether the rules that a store's facts start use their keys only for the {@link #keyedProbe}.
   */
  public boolean firesWithoutKeys(int store) {
    int keyWidth = keyedProbe(store).map(probe -> probe.storeColumns().size()).orElse(0);
    return keyWidth > 0
        && firingSources.stream()
            .filter(each -> firesStore(each.source(), store))
            .flatMap(each -> each.fragments().stream())
            .allMatch(each -> each.beginsWithKeyedProbe(plan) && !each.carriesAnyOf(keyWidth));
  }

  private FiringSource firingSourceOf(Source source) {
    for (FiringSource firingSource : firingSources) {
      if (source instanceof Source.Fired fired
          && firesStore(firingSource.source(), fired.store())) {
        return firingSource;
      }
    }
    firingSources.add(new FiringSource(source, new ArrayList<>()));
    return firingSources.getLast();
  }

  private static boolean firesStore(Source source, int store) {
    return source instanceof Source.Fired fired && fired.store() == store;
  }

  /**
   * Works from the last step back, and returns the first fragment. What follows from a row of an
   * exchange must not depend on when it came, since one copy's marks serve for the next.
   */
  private PlanFragment splitAtExchanges(int number, Pipeline pipeline, boolean hubsOnly) {
    List<Step> steps = pipeline.steps();
    List<NavigableSet<Integer>> live = RegisterLiveness.liveAfterEach(steps, List.of());
    int end = steps.size();
    int exit = -1;
    int level = 0;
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
              steps.subList(at + 1, end),
              live.subList(at + 1, end),
              exit,
              level);
      if (at < 0) {
        return fragment;
      } else if (fragment.steps().stream().anyMatch(Step.ProbeStore.class::isInstance)) {
        throw new IllegalArgumentException("a join with a store must come before any exchange");
      }
      exit = channels.size();
      end = at + 1;
      fragmentsByExchange.put(exit, fragment);
      channels.add(
          new Channel(
              carried.stream().map(pipeline.registers()::get).toList(),
              renumber(((Step.Exchange) steps.get(at)).route(), carried),
              Store.Merge.COLLECT,
              ++level,
              hubsOnly && steps.subList(0, at).stream().noneMatch(Step.Exchange.class::isInstance),
              fragment.steps().stream().allMatch(this::staysInPartition),
              Optional.empty()));
    }
  }

  private boolean staysInPartition(Step step) {
    return step instanceof Step.Emit emit
        ? plan.stores().get(emit.store()).route() instanceof Route.Anywhere
        : !(step instanceof Step.Exchange);
  }

  /** Restates a route over registers as one over the columns that carry them. */
  private static Route renumber(Route route, List<Integer> carried) {
    return switch (route) {
      case Route.Hashed hashed ->
          new Route.Hashed(hashed.key().stream().map(carried::indexOf).toList());
      case Route.Sliced sliced ->
          new Route.Sliced(
              sliced.key().stream().map(carried::indexOf).toList(),
              sliced.hubs(),
              sliced.spread().stream().map(carried::indexOf).toList());
      case Route.Everywhere _, Route.Anywhere _ -> route;
    };
  }
}
