package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.Matches;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/**
 * Looks up a vector's keys in a partition's part of a table. Where keys come in runs, or are mostly
 * missing, it chooses the few that need looking up.
 */
final class IndexLookup {
  private static final int PAIRS_TRIED = 8;
  private static final int ROWS_PER_SAMPLE = 64;
  private static final int HIT_PENALTY = 2;

  /** A Bloom filter is made once it would have saved more than it costs. */
  private static final int MISSES_PER_KEY = 4;

  /** So many vectors pay for {@link DirectKeys}. */
  private static final int VECTORS_BEFORE_DIRECT = 16;

  /** For each row, the group with its key, or {@link TableFile#ABSENT}. */
  final int[] groups;

  private final long table;
  private final RowVector vector;
  private final KeyColumns key;
  private final long[][] keys;
  private final long[] hashes;
  private final KeyColumns chosenKey;
  private final long[][] chosenKeys;
  private final int[] chosen;
  private final int[] chosenGroups;
  private final Map<Integer, BloomFilter> filters = new HashMap<>();

  private final Map<Integer, Optional<DirectKeys>> direct = new HashMap<>();
  private long lookups;

  /** About how many keys have been missing, less a penalty for those that were there. */
  private long misses;

  /** How many rows passed the Bloom filter in the last run, or -1 if none was used. */
  private int passedFilter;

  IndexLookup(long table, List<Integer> keyRegisters, List<Type> registerTypes, RowVector vector) {
    this.table = table;
    this.vector = vector;
    key = new KeyColumns(registerTypes, keyRegisters);
    keys = vector.select(keyRegisters);
    hashes = new long[vector.capacity];
    chosenKey =
        KeyColumns.leading(keyRegisters.stream().map(registerTypes::get).toList(), keys.length);
    chosenKeys = new long[1][vector.capacity];
    chosen = new int[vector.capacity];
    chosenGroups = new int[vector.capacity];
    groups = new int[vector.capacity];
  }

  /** Fills {@link #groups}, and returns the runs that they are in. */
  RunList run(PartitionContext partition) {
    RunList index = partition.index(table);
    passedFilter = -1;
    Optional<DirectKeys> slots =
        index.runs().isEmpty() ? Optional.empty() : directKeys(index, partition);
    if (index.runs().isEmpty()) {
      Arrays.fill(groups, 0, vector.rows, TableFile.ABSENT);
    } else if (slots.isPresent()) {
      slots.get().find(keys[0], vector.rows, groups);
    } else if (keys.length == 1 && comesInRuns(keys[0], vector.rows)) {
      findRuns(index, keys[0]);
    } else if (isWorthFiltering(index)) {
      findFiltered(
          index,
          filters.computeIfAbsent(
              partition.number(), _ -> new BloomFilter(index, hashes, partition)));
    } else {
      key.hashAll(vector.registers, vector.rows, hashes);
      index.find(keys, hashes, vector.rows, groups);
      for (int row = 0; row < vector.rows; row += ROWS_PER_SAMPLE) {
        misses +=
            groups[row] == TableFile.ABSENT ? ROWS_PER_SAMPLE : -HIT_PENALTY * ROWS_PER_SAMPLE;
      }
    }
    return index;
  }

  /** After a run: sets the lowest bit for each row whose key was found. */
  void markFound(long[] outcomes) {
    if (passedFilter < 0) {
      for (int row = 0; row < vector.rows; row++) {
        outcomes[row] |= ~(long) groups[row] >>> 63;
      }
      return;
    }

    for (int i = 0; i < passedFilter; i++) {
      outcomes[chosen[i]] |= ~(long) chosenGroups[i] >>> 63;
    }
  }

  /** Runs, and starts on the rows of the keys that were found. */
  void open(PartitionContext partition, Matches matches) {
    if (vector.keyedSource != null && vector.keyedSource.takenGroups(groups)) {
      matches.openGroups(partition.index(table), groups, vector.rows);
    } else {
      matches.open(run(partition), keys, groups, vector.rows);
    }
  }

  /** See {@link RunList#addGroupSizes}. */
  void addGroupSizes(PartitionContext partition, long[] totals) {
    key.hashAll(vector.registers, vector.rows, hashes);
    partition.index(table).addGroupSizes(keys, hashes, vector.rows, totals);
  }

  private Optional<DirectKeys> directKeys(RunList index, PartitionContext partition) {
    lookups += vector.rows;
    return keys.length == 1 && lookups > (long) VECTORS_BEFORE_DIRECT * vector.capacity
        ? direct.computeIfAbsent(partition.number(), _ -> DirectKeys.of(index))
        : Optional.empty();
  }

  private boolean isWorthFiltering(RunList index) {
    return keys.length == 1
        && index.hasOrdinals()
        && index.groups() <= BloomFilter.MOST_KEYS
        && misses > (long) index.groups() * MISSES_PER_KEY;
  }

  private void findFiltered(RunList index, BloomFilter filter) {
    int passed = filter.pass(keys[0], vector.rows, chosen);
    SelectionVectors.gather(keys[0], chosen, passed, chosenKeys[0]);
    findChosen(index, passed);
    passedFilter = passed;
    Arrays.fill(groups, 0, vector.rows, TableFile.ABSENT);
    for (int i = 0; i < passed; i++) {
      groups[chosen[i]] = chosenGroups[i];
    }
    misses -= (long) HIT_PENALTY * passed - (vector.rows - passed);
  }

  private void findChosen(RunList index, int count) {
    chosenKey.hashAll(chosenKeys, count, hashes);
    index.find(chosenKeys, hashes, count, chosenGroups);
  }

  /** Only a guess, from a few pairs of neighbours. */
  private static boolean comesInRuns(long[] values, int rows) {
    int alike = 0;
    for (int i = 1; i <= PAIRS_TRIED && rows > PAIRS_TRIED; i++) {
      int row = i * (rows - 1) / PAIRS_TRIED;
      alike += values[row] == values[row - 1] ? 1 : 0;
    }
    return alike * 4 >= PAIRS_TRIED * 3;
  }

  /** Looks up each run of equal keys once. */
  private void findRuns(RunList index, long[] values) {
    long[] leaders = chosenKeys[0];
    int runs = 0;
    for (int row = 0; row < vector.rows; row++) {
      if (runs == 0 || values[row] != leaders[runs - 1]) {
        chosen[runs] = row;
        leaders[runs++] = values[row];
      }
    }
    findChosen(index, runs);
    for (int run = runs - 1, end = vector.rows; run >= 0; end = chosen[run--]) {
      Arrays.fill(groups, chosen[run], end, chosenGroups[run]);
    }
  }
}
