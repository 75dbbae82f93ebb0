package org.accrete.runtime.fused;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Route;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Gets one evaluation the stored rows that it waits for. A part's name fixes its bytes, so any node
 * that has a copy gives the right rows, whatever it knows of the cluster.
 *
 * <p>Rows on this node are read at once, and the evaluation goes as far as it can with those. Only
 * then are other nodes asked, as few as possible and all together. So a walk makes fewer round
 * trips than it has hops, and a key that several rules probe is fetched once.
 */
final class RowFetcher implements AutoCloseable {
  /** After this, another holder is asked. It doubles each time, for the sake of slow networks. */
  private static final long FIRST_PATIENCE_NANOS = 100_000_000;

  private static final long MOST_ROUND_TRIP_BYTES = 4 << 20;

  /** A store's rows from some tables. {@code keys} is null if they are all wanted. */
  private record Target(
      int store, List<Long> tables, List<Integer> columns, @Nullable FetchedKeys keys) {}

  /** What is wanted of one partition: the keys of these numbers, or all of it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Need(int target, int partition, List<Part> runs, int[] keys) {}

  private record Destination(int target, NodeId holder) {}

  private record Request(Destination to, List<Need> needs) {
    int[] keys() {
      int[] all = new int[needs.stream().mapToInt(need -> need.keys.length).sum()];
      int at = 0;
      for (Need need : needs) {
        System.arraycopy(need.keys, 0, all, at, need.keys.length);
        at += need.keys.length;
      }
      return all;
    }
  }

  private record Copy(int target, int partition, NodeId holder) {}

  private final FusedContext context;
  private final RowClient client;
  private final PreparedPlan plan;
  private final FusedOrder order;
  private final FusedEvaluation evaluation;
  private final FusedBudget budget;
  private final List<Target> targets = new ArrayList<>();
  private final Map<Long, Request> outstanding = new LinkedHashMap<>();
  private final List<FusedMessage.Reply> replies = new ArrayList<>();
  private final Set<Copy> lacking = new HashSet<>();
  private final List<Need> fresh = new ArrayList<>();
  private final List<Need> remote = new ArrayList<>();
  private long sentAtNanos;
  private long patienceNanos = FIRST_PATIENCE_NANOS;
  private long networkBytes;
  private long arrivedBytes;

  RowFetcher(
      FusedContext context,
      RowClient client,
      PreparedPlan plan,
      FusedOrder order,
      FusedEvaluation evaluation,
      FusedBudget budget) {
    this.context = context;
    this.client = client;
    this.plan = plan;
    this.order = order;
    this.evaluation = evaluation;
    this.budget = budget;
    for (FusedPlan.Fetch fetch : plan.fragments.plan().fetches()) {
      if (fetch instanceof FusedPlan.Whole(int store, List<Long> tables, List<Integer> columns)) {
        plan.runsOf(tables)
            .forEach((partition, runs) ->
                fresh.add(new Need(targets.size(), partition, runs, new int[0])));
        targets.add(new Target(store, tables, columns, null));
      }
    }
    for (FetchedKeys keys : evaluation.fetchedKeys()) {
      targets.add(new Target(keys.fetch.store(), keys.fetch.tables(), keys.fetch.columns(), keys));
    }
  }

  /** Whether all that has been {@linkplain #fetch asked for} has arrived. */
  boolean isSettled() {
    return fresh.isEmpty() && remote.isEmpty() && outstanding.isEmpty();
  }

  /** Whether a round trip is under way, and not overdue. */
  boolean isAwaitingReplies() {
    return replies.size() < outstanding.size()
        && context.scheduler().nanos() - sentAtNanos < patienceNanos;
  }

  /** Gives the evaluation what has arrived. The rest will be asked for again. */
  void endRoundTrip() {
    for (FusedMessage.Reply reply : replies) {
      accept(requireNonNull(outstanding.remove(reply.id())), reply);
    }
    replies.clear();
    if (!outstanding.isEmpty()) {
      patienceNanos *= 2;
      for (Request unanswered : outstanding.values()) {
        client.noteSilence(unanswered.to.holder);
        remote.addAll(unanswered.needs);
      }
      close();
    }
  }

  /** Reads what the evaluation wants of this node, or if that is nothing, begins a round trip. */
  void fetch() {
    for (int target = 0; target < targets.size(); target++) {
      addNewKeys(target);
    }
    boolean wasRead = false;
    for (Request request : group(fresh)) {
      Optional<FusedMessage.Reply> reply =
          request.to.holder.equals(context.self())
              ? client.readHere(read(request))
              : Optional.empty();
      reply.ifPresentOrElse(here -> accept(request, here), () -> remote.addAll(request.needs));
      wasRead |= reply.isPresent();
    }
    if (wasRead || remote.isEmpty()) {
      return;
    }
    budget.beginRoundTrip();
    arrivedBytes = 0;
    sentAtNanos = context.scheduler().nanos();
    for (Request request : group(remote)) {
      FusedMessage.Read read = read(request);
      outstanding.put(read.id(), request);
      client.send(request.to.holder, read, this::receive);
      count(request, read.keys().map(keys -> keys.length).orElse(0));
    }
  }

  /** Of keys and rows, to and from other nodes. */
  long networkBytes() {
    return networkBytes;
  }

  private void addNewKeys(int target) {
    FetchedKeys keys = targets.get(target).keys;
    int[] numbers = keys == null ? new int[0] : keys.takeNew();
    if (keys == null || numbers.length == 0) {
      return;
    }
    RowBlock block = keys.block(numbers);
    budget.askedFor(block);
    long[] placed = partitionsOf(block, keys.fetch);
    Arrays.setAll(placed, i -> placed[i] << Integer.SIZE | numbers[i]);
    Arrays.sort(placed);
    Arrays.setAll(numbers, i -> (int) placed[i]);
    Map<Integer, List<Part>> runs = plan.runsOf(keys.fetch.tables());
    for (int from = 0, to = 1; to <= placed.length; to++) {
      int partition = (int) (placed[from] >> Integer.SIZE);
      if (to == placed.length || placed[to] >> Integer.SIZE != partition) {
        int[] some = Arrays.copyOfRange(numbers, from, to);
        List<Part> own = runs.get(partition);
        if (own == null) {
          keys.arrived(some);
        } else {
          fresh.add(new Need(target, partition, own, some));
        }
        from = to;
      }
    }
  }

  private long[] partitionsOf(RowBlock keys, FusedPlan.ByKey fetch) {
    Route.Sliced route =
        switch (fetch.route()) {
          case Route.Sliced sliced -> sliced;
          case Route.Hashed hashed -> new Route.Sliced(hashed.key(), List.of(), List.of());
          case Route.Everywhere _ -> new Route.Sliced(List.of(), List.of(), List.of());
          case Route.Anywhere _ -> throw new IllegalArgumentException("the table has no route");
        };
    long[] hashes = new long[keys.rows()];
    Arrays.fill(hashes, Hashing.SEED);
    for (int column : route.key()) {
      int at = fetch.key().indexOf(column);
      Hashing.extendAll(
          hashes, keys.columns()[at], keys.types().get(at).portableBits(), keys.rows());
    }
    for (int i = 0; i < hashes.length; i++) {
      if (route.hubs().contains(hashes[i])) {
        throw GivenUp.because("it reads the rows of a hub");
      }
      hashes[i] = Hashing.partition(hashes[i], plan.partitions);
    }
    return hashes;
  }

  /** Takes all the needs out of the list. */
  private List<Request> group(List<Need> needs) {
    Map<Destination, Request> requests = new LinkedHashMap<>();
    Set<NodeId> chosen = new HashSet<>();
    for (Need need : needs) {
      Destination to = new Destination(need.target, holderFor(need, chosen));
      chosen.add(to.holder);
      requests.computeIfAbsent(to, _ -> new Request(to, new ArrayList<>())).needs.add(need);
    }
    needs.clear();
    return List.copyOf(requests.values());
  }

  private NodeId holderFor(Need need, Set<NodeId> chosen) {
    ClusterOrders orders =
        context
            .orders()
            .get()
            .filter(known -> known.placement().size() == plan.partitions)
            .orElse(null);
    NodeId best = null;
    if (orders != null) {
      Replicas replicas = orders.placement().get(need.partition);
      List<NodeId> holders = new ArrayList<>(replicas.backups());
      holders.addFirst(replicas.owner());
      holders.addAll(replicas.cold());
      int likely = holders.size();
      for (Part run : need.runs) {
        likely = Math.min(likely, order.copies().getOrDefault(run.table(), 1));
      }
      int leastCost = Integer.MAX_VALUE;
      for (int rank = 0; rank < holders.size(); rank++) {
        NodeId holder = holders.get(rank);
        int cost = cost(holder, rank < likely, chosen);
        if (cost < leastCost
            && orders.members().contains(holder)
            && (lacking.isEmpty()
                || !lacking.contains(new Copy(need.target, need.partition, holder)))) {
          best = holder;
          leastCost = cost;
        }
      }
    }
    if (best == null) {
      throw new GivenUp(new FusedOutcome.Interrupted());
    }
    return best;
  }

  private int cost(NodeId holder, boolean isLikely, Set<NodeId> chosen) {
    if (client.isSilent(holder)) {
      return 4;
    } else if (!isLikely) {
      return 3;
    } else if (holder.equals(context.self())) {
      return 0;
    }
    return chosen.contains(holder) || client.isAboutToAsk(holder) ? 1 : 2;
  }

  private FusedMessage.Read read(Request request) {
    Target target = targets.get(request.to.target);
    return new FusedMessage.Read(
        context.ids().getAsLong(),
        target.columns,
        plan.fragments.plan().stage().stores().get(target.store).types(),
        request.needs.stream()
            .map(need -> new FusedMessage.PartitionKeys(need.runs, need.keys.length))
            .toList(),
        Optional.ofNullable(target.keys).map(keys -> keys.block(request.keys()).encode()),
        budget.rowsLeft(target.columns.size()));
  }

  /** Each holder may send as much as the whole budget, so not all of the replies can be kept. */
  private void receive(FusedMessage.Reply reply) {
    arrivedBytes += reply instanceof FusedMessage.Found found ? found.rows().length : 0;
    replies.add(
        arrivedBytes > MOST_ROUND_TRIP_BYTES ? new FusedMessage.TooMany(reply.id()) : reply);
  }

  private void accept(Request request, FusedMessage.Reply reply) {
    Target target = targets.get(request.to.target);
    switch (reply) {
      case FusedMessage.Found found -> {
        RowBlock rows = RowBlock.decode(found.rows(), evaluation.symbols());
        count(request, found.rows().length);
        budget.fetched(rows.rows(), target.columns.size());
        evaluation.add(target.store, rows);
        if (target.keys != null) {
          target.keys.arrived(request.keys());
        }
      }
      case FusedMessage.Lacking(_, List<Integer> positions) -> {
        for (int position : positions) {
          lacking.add(
              new Copy(
                  request.to.target, request.needs.get(position).partition, request.to.holder));
        }
        fresh.addAll(request.needs);
      }
      case FusedMessage.TooMany _ -> throw FusedBudget.readsTooMuch();
    }
  }

  private void count(Request request, int bytes) {
    networkBytes += request.to.holder.equals(context.self()) ? 0 : bytes;
  }

  /** Gives up the reads that are under way. */
  @Override
  public void close() {
    outstanding.keySet().forEach(client::forget);
    outstanding.clear();
  }
}
