package org.accrete.verification.simulator.promises;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.wire.StoredCodec;

/** Reads in the coordinators' log which tables a query sealed, and what became of them. */
final class SealedTables {
  /** How the title of a stage begins that cuts a rule's joins, and the name of its table. */
  static final String CUT = "first joins of";

  private record Cut(String label, long begunIn) {}

  /** A stage's id is that of its first table. */
  private final NavigableMap<Long, RunningStage> stages = new TreeMap<>();

  private final Map<String, Long> firstEpochByName = new HashMap<>();

  /** The cuts that no sealed stage has read yet, by their table or that of their index. */
  private final Map<Long, Cut> unreadCuts = new HashMap<>();

  /** Of those that were dropped in a later epoch than they began in. */
  private final Set<String> wastedLabels = new HashSet<>();

  /** The epoch in which a table was begun, or last read by a sealed stage that is no index. */
  private record Use(String label, long epoch) {}

  /** By the table that is held, which may be the index of the one that the label names. */
  private final Map<Long, Use> lastUses = new HashMap<>();

  /** By label, whether each such table was sealed once, and dropped only just after a use. */
  private final Map<String, Boolean> accountedFor = new HashMap<>();

  /** By table, its label and those of all the tables that went into it. */
  private final Map<Long, Set<String>> ancestry = new HashMap<>();

  /** The ancestry of each table that was dropped in a later epoch than its last use. */
  private final Set<String> undoneLabels = new HashSet<>();

  private List<Long> held = List.of();
  private long epoch;
  private boolean repeats;

  private SealedTables() {}

  /**
   * False only if the log shows that no name was sealed by stages that began in two epochs, and
   * that no cut of an earlier epoch was dropped unread for another of the same relation.
   */
  static boolean mayRepeatAfterARecovery(List<byte[]> log, long query) {
    SealedTables seen = read(log, query);
    return seen.repeats || seen.firstEpochByName.isEmpty();
  }

  /**
   * True only if the log shows no such repeat, that the tables of these labels all had different
   * names, and that none was dropped in a later epoch than its last use. Nor may one follow such a
   * drop of what was made from an earlier one.
   */
  static boolean areDifferentTables(List<byte[]> log, long query, List<String> labels) {
    SealedTables seen = read(log, query);
    return !seen.repeats
        && labels.stream().allMatch(label -> seen.accountedFor.getOrDefault(label, false));
  }

  private static SealedTables read(List<byte[]> log, long query) {
    SealedTables seen = new SealedTables();
    for (byte[] bytes : log) {
      LogEntry entry = StoredCodec.decode(LogEntry.class, bytes);
      if (!entry.pieces().isEmpty()) {
        seen.repeats = true;
        break;
      }
      List<CatalogueEntry> puts = entry.edits().puts();
      for (CatalogueEntry put : puts) {
        if (put instanceof Epoch next) {
          seen.epoch = next.number();
        } else if (put instanceof RunningStage stage && stage.query() == query) {
          seen.stages.put(stage.id(), stage);
        }
      }
      for (CatalogueEntry put : puts) {
        if (put instanceof SealedWork work && work.query() == query) {
          seen.note(work);
        }
      }
    }
    return seen;
  }

  private void note(SealedWork work) {
    List<Long> heldBefore = held;
    held = work.heldTables();
    List<Map.Entry<String, Long>> fresh =
        work.tables().entrySet().stream()
            .filter(table -> !heldBefore.contains(table.getValue()))
            .toList();
    fresh.forEach(table -> noteSeal(table.getKey(), table.getValue()));
    unreadCuts.forEach((table, cut) -> {
      if (cut.begunIn() < epoch && !held.contains(table)) {
        wastedLabels.add(cut.label());
      }
    });
    unreadCuts.keySet().retainAll(held);
    lastUses.forEach((table, use) -> {
      if (use.epoch() < epoch && !held.contains(table)) {
        accountedFor.put(use.label(), false);
        undoneLabels.addAll(ancestry.getOrDefault(table, Set.of()));
      }
    });
    fresh.stream()
        .map(table -> RelationNames.label(table.getKey()))
        .filter(undoneLabels::contains)
        .forEach(label -> accountedFor.put(label, false));
    lastUses.keySet().retainAll(held);
    repeats |=
        fresh.stream()
            .anyMatch(table -> wastedLabels.contains(RelationNames.label(table.getKey())));
  }

  private void noteSeal(String name, long table) {
    if (stages.floorKey(table) == null) {
      repeats = true; // The log does not reach back to its stage.
      return;
    }
    RunningStage stage = stages.floorEntry(table).getValue();
    long begunIn = stage.rewinds().getFirst().epoch();
    noteUses(name, table, stage, begunIn);
    repeats |= firstEpochByName.computeIfAbsent(name, _ -> begunIn) != begunIn;
    for (long input : stage.inputs()) {
      Cut cut = unreadCuts.remove(input);
      if (cut != null && stage.plan().title().startsWith("index of")) {
        unreadCuts.put(table, cut);
      }
    }
    if (name.startsWith(CUT)) {
      unreadCuts.put(table, new Cut(RelationNames.label(name), begunIn));
    }
  }

  private void noteUses(String name, long table, RunningStage stage, long begunIn) {
    String label = RelationNames.label(name);
    accountedFor.merge(label, !firstEpochByName.containsKey(name), Boolean::logicalAnd);
    lastUses.put(table, new Use(label, begunIn));
    Set<String> labels = new HashSet<>(Set.of(label));
    stage.inputs().forEach(input -> labels.addAll(ancestry.getOrDefault(input, Set.of())));
    ancestry.put(table, labels);
    for (long input : stage.inputs()) {
      if (stage.plan().title().startsWith("index of")) {
        lastUses.computeIfPresent(table, (_, own) -> lastUses.getOrDefault(input, own));
      } else {
        lastUses.computeIfPresent(input, (_, use) -> new Use(use.label(), epoch));
      }
    }
  }
}
