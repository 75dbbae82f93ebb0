package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.HeldBlocks;
import org.accrete.control.state.LoadedBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/**
 * Knows which nodes have a closed load's staged blocks, and which blocks should be made again.
 *
 * <p>Every maker needs every holder, so one that is down or lags holds them all up. Its blocks are
 * wanted again once they have been waited for as long as making them would take. That wait at most
 * doubles the cost of a real loss, and spares a short pause the remedy.
 *
 * <p>As a large pass begins, many nodes lag for a moment. So at first a live one is given longer.
 * Any verdict on a live node stands until the client has had time to act on it.
 */
public final class StagedBlocks {
  /** About what one worker reads and stages. */
  private static final double ROWS_PER_MILLI = 3_000;

  private static final long MOST_PATIENCE_MILLIS = 5_000;

  /** A pass settles, and a verdict stands, for half of the time that making all blocks takes. */
  private static final long LONGEST_SETTLING_MILLIS = 15_000;

  /** A node that lags while the pass settles is given this fraction of that time. */
  private static final int SETTLING_PATIENCE_DIVISOR = 4;

  /** If more nodes lag, the whole cluster is slow, and more work would not help it. */
  private static final int MOST_LAGGING_DIVISOR = 4;

  /**
   * Ordinals of blocks.
   *
   * @param lost no live node has these
   * @param slow only nodes that lag have these
   */
  public record Wanted(Set<Integer> lost, Set<Integer> slow) {
    public static final Wanted NONE = new Wanted(Set.of(), Set.of());

    public boolean contains(int block) {
      return lost.contains(block) || slow.contains(block);
    }
  }

  /**
   * What has been seen of one table's holders.
   *
   * @param troubledSince since when each node has been down or has lagged
   * @param givenUpUntil until when the blocks of each node that has lagged stay wanted
   */
  private record Watch(
      long beganMillis, Map<NodeId, Long> troubledSince, Map<NodeId, Long> givenUpUntil) {}

  private final WorkingState workingState;
  private final Catalogue state;

  private final Map<Long, Watch> watches = new HashMap<>();
  private final Map<Long, Wanted> wanted = new HashMap<>();

  StagedBlocks(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /**
   * Lists one holder for each block of a table that is being closed, so that counting them shows if
   * one is missing. A node that had yet to hear that the load is staged has also sent a second
   * copy.
   */
  public void list(long table, List<LoadedBlock> blocks) {
    Map<NodeId, List<Integer>> byNode = new TreeMap<>();
    for (LoadedBlock block : blocks) {
      if (block.part().rows() > 0 && !block.holders().isEmpty()) {
        byNode
            .computeIfAbsent(block.holders().getFirst(), _ -> new ArrayList<>())
            .add(block.part().ordinal());
      }
    }
    byNode.forEach((node, held) -> workingState.put(new HeldBlocks(table, node, held, List.of())));
  }

  /** The node has made the block again. */
  public void remade(Part block, NodeId node) {
    HeldBlocks held = without(block.table(), node, Set.of(block.ordinal()));
    workingState.put(
        new HeldBlocks(
            block.table(),
            node,
            held.blocks(),
            Stream.concat(held.remade().stream(), Stream.of(block.ordinal())).toList()));
    wanted(block.table()).lost().removeIf(each -> each == block.ordinal());
    wanted(block.table()).slow().removeIf(each -> each == block.ordinal());
  }

  /** The node has no good file of these, which may be any inputs. */
  void absent(List<Part> inputs, NodeId node) {
    inputs.stream()
        .collect(
            Collectors.groupingBy(
                Part::table, TreeMap::new, Collectors.mapping(Part::ordinal, Collectors.toSet())))
        .forEach((table, ordinals) ->
            state
                .find(HeldBlocks.class, HeldBlocks.keyOf(table, node))
                .ifPresent(_ -> workingState.put(without(table, node, ordinals))));
  }

  private HeldBlocks without(long table, NodeId node, Set<Integer> ordinals) {
    HeldBlocks held =
        state
            .find(HeldBlocks.class, HeldBlocks.keyOf(table, node))
            .orElse(new HeldBlocks(table, node, List.of(), List.of()));
    Predicate<Integer> stays = block -> !ordinals.contains(block);
    return new HeldBlocks(
        table,
        node,
        held.blocks().stream().filter(stays).toList(),
        held.remade().stream().filter(stays).toList());
  }

  /** As of the last {@link #review}. */
  public Wanted wanted(long table) {
    return wanted.computeIfAbsent(table, _ -> new Wanted(new TreeSet<>(), new TreeSet<>()));
  }

  /** Decides afresh which of the table's blocks are wanted, given the holders that lag. */
  void review(long table, Set<NodeId> lagging) {
    List<HeldBlocks> all = state.all(HeldBlocks.class, table);
    List<Part> blocks = state.parts(table);
    boolean areFew =
        lagging.size() <= Math.max(1, state.view().live().size() / MOST_LAGGING_DIVISOR);
    long nowMillis = workingState.millis();
    Watch watch =
        watches.computeIfAbsent(table, _ -> new Watch(nowMillis, new HashMap<>(), new HashMap<>()));
    watch.givenUpUntil.values().removeIf(until -> until <= nowMillis);
    Set<NodeId> givenUp = watch.givenUpUntil.keySet();
    double allMillis = millisToMake(table);
    double blockMillis = allMillis / Math.max(1, blocks.size());
    long settlingMillis = Math.min(LONGEST_SETTLING_MILLIS, (long) allMillis / 2);
    long heldFirst = 0;
    for (HeldBlocks held : all) {
      heldFirst += held.blocks().size();
      boolean isLive = state.view().isLive(held.node());
      if (!isLive || (areFew && lagging.contains(held.node()))) {
        long since = watch.troubledSince.computeIfAbsent(held.node(), _ -> nowMillis);
        boolean isSettling = isLive && since - watch.beganMillis < settlingMillis;
        double patience =
            Math.max(
                blockMillis * (held.blocks().size() + held.remade().size()),
                isSettling ? (double) settlingMillis / SETTLING_PATIENCE_DIVISOR : 0);
        if (nowMillis - since >= Math.min(MOST_PATIENCE_MILLIS, (long) patience)) {
          watch.givenUpUntil.put(held.node(), nowMillis + (isLive ? settlingMillis : 0));
        }
      } else {
        watch.troubledSince.remove(held.node());
      }
    }
    wanted.remove(table);
    if (!givenUp.isEmpty() || heldFirst < blocks.size()) {
      Set<Integer> prompt = HashSet.newHashSet(blocks.size());
      Set<Integer> alive = new HashSet<>();
      for (HeldBlocks held : all) {
        if (!givenUp.contains(held.node())) {
          held.markIn(prompt);
        } else if (state.view().isLive(held.node())) {
          held.markIn(alive);
        }
      }
      Wanted now = wanted(table);
      for (Part block : blocks) {
        if (!prompt.contains(block.ordinal())) {
          (alive.contains(block.ordinal()) ? now.slow() : now.lost()).add(block.ordinal());
        }
      }
    }
  }

  private double millisToMake(long table) {
    int workers = state.view().live().stream().mapToInt(each -> each.identity().workers()).sum();
    return state.table(table).statistics().rows() / ROWS_PER_MILLI / Math.max(1, workers);
  }

  /** Nothing will read the table's blocks by these lists any more. */
  public void forget(long table) {
    state.all(HeldBlocks.class, table).forEach(workingState::remove);
    watches.remove(table);
    wanted.remove(table);
  }
}
