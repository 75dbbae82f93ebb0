package org.accrete.compiler.planner.statistics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics;

/** Finds a relation's hubs in a sample of its rows. */
final class SkewEstimator {

  /** A key is a hub from this part of one partition's fair share of the rows. */
  private static final double HUB_SHARE = 0.25;

  /** Fewer sampled rows than this could be chance. */
  private static final int CERTAIN_HITS = 6;

  private final List<Type> types;
  private final List<long[]> sample = new ArrayList<>();
  private final double hubHits;
  private final double rows;
  private final Map<List<Integer>, Map<Long, Integer>> repeated = new HashMap<>();
  private final Map<List<List<Integer>>, List<Integer>> spreads = new HashMap<>();

  SkewEstimator(RelationStats stats, PlanningContext context) {
    types = stats.types();
    rows = (double) stats.rows();
    for (RelationSource source : stats.rowSources()) {
      sample.addAll(
          source.sample((int) Math.round(Statistics.SAMPLE_ROWS * (source.rows() / rows))));
    }
    long fewest = context.thresholds().hubRows();
    double hubRows = Math.max(HUB_SHARE * rows / context.partitions(), (double) fewest);
    hubHits = Math.max(hubRows * sample.size() / rows, (double) Math.min(CERTAIN_HITS, fewest));
  }

  long[] valuesOf(int column) {
    return sample.stream().mapToLong(row -> row[column]).toArray();
  }

  double shareOf(List<Integer> key, List<Long> hashes) {
    return hashes.stream().mapToDouble(hash -> hits(key).getOrDefault(hash, 0)).sum()
        / Math.max(1, sample.size());
  }

  List<Long> hubs(List<Integer> key, int times) {
    return hits(key).entrySet().stream()
        .filter(each -> each.getValue() >= times * hubHits)
        .map(Map.Entry::getKey)
        .toList();
  }

  double largestHubFraction(List<Integer> key) {
    int most = hits(key).values().stream().reduce(0, Math::max);
    return most == 0 || most < hubHits ? 0 : (double) most / sample.size();
  }

  /** One column if it tells most of the hubs' rows apart: likely the target, where they go next. */
  List<Integer> spread(List<Integer> key, List<Integer> others) {
    return spreads.computeIfAbsent(List.of(key, others), _ -> findSpread(key, others));
  }

  private List<Integer> findSpread(List<Integer> key, List<Integer> others) {
    Set<Long> hubHashes = new HashSet<>(hubs(key, 1));
    List<long[]> ofHubs =
        sample.stream().filter(row -> hubHashes.contains(Hashing.key(row, types, key))).toList();
    List<Integer> best = others;
    long most = ofHubs.size() / 2;
    for (int column : others) {
      long values = ofHubs.stream().mapToLong(row -> row[column]).distinct().count();
      if (values > most) {
        most = values;
        best = List.of(column);
      }
    }
    return best;
  }

  Optional<Long> mostFrequent(int column) {
    Map<Long, Integer> hits = new TreeMap<>();
    sample.forEach(row -> hits.merge(row[column], 1, Integer::sum));
    return hits.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  /** How many rows share their key with a row picked at random, as far as the sample can tell. */
  double typicalGroupSize(List<Integer> key) {
    double pairs = hits(key).values().stream().mapToDouble(hits -> hits * (hits - 1.0)).sum();
    return pairs == 0 ? 1 : rows * pairs / sample.size() / (sample.size() - 1);
  }

  /** Whether the column seems to decide the others, as a halo does its snapshot. */
  boolean determines(int column, List<Integer> columns) {
    List<Integer> key = List.of(column);
    return hits(key).size() >= CERTAIN_HITS && typicalGroupSize(columns) >= typicalGroupSize(key);
  }

  /** How often the sample shows each key that it shows more than once. */
  private Map<Long, Integer> hits(List<Integer> key) {
    return repeated.computeIfAbsent(key, this::find);
  }

  private Map<Long, Integer> find(List<Integer> key) {
    long[] hashes = sample.stream().mapToLong(row -> Hashing.key(row, types, key)).toArray();
    Arrays.sort(hashes);
    Map<Long, Integer> found = new TreeMap<>();
    int start = 0;
    for (int end = 1; end <= hashes.length; end++) {
      if (end == hashes.length || hashes[end] != hashes[start]) {
        if (end - start > 1) {
          found.put(hashes[start], end - start);
        }
        start = end;
      }
    }
    return found;
  }
}
