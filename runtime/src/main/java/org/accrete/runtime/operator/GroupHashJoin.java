package org.accrete.runtime.operator;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.plan.Binding;
import org.accrete.core.table.Matches;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * Joins with those rows of a key's group that have a value, or keeps the rows that find none. Each
 * partition remembers the last group, so a group that spans many vectors is still hashed once.
 */
final class GroupHashJoin extends ExpandingOperator {
  /** An advance that has hashed this many rows stops, whatever it has found. */
  private static final int MOST_HASHED = 1 << 14;

  private static final int HASHED_PER_EFFORT = 8;

  private final IndexLookup search;
  private final int column;
  private final long[] wanted;
  private final List<Binding> bindings;
  private final boolean joins;
  private final int[] positions;
  private final int[] firsts;
  private final long[] block;
  private final Map<Integer, GroupHashTable> byPartition = new HashMap<>();
  private final Matches matches;
  private @Nullable GroupHashTable index;
  private int hashed;

  /** The current row's next match, if the output filled up among them. */
  private int resumeAt;

  GroupHashJoin(
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      IndexLookup search,
      Binding equal,
      List<Binding> bindings,
      boolean joins) {
    super(input, output, carried);
    this.search = search;
    this.bindings = bindings;
    this.joins = joins;
    column = equal.column();
    wanted = input.register(equal.register());
    positions = new int[output.capacity];
    firsts = new int[input.capacity];
    block = new long[output.capacity];
    matches = new Matches(1, output.capacity);
  }

  @Override
  public void open(PartitionContext partition) {
    RunList found = search.run(partition);
    index =
        found.runs().isEmpty()
            ? null
            : byPartition.computeIfAbsent(
                partition.number(),
                _ -> new GroupHashTable(found, column, bindings, matches, block, partition));
    current = 0;
    resumeAt = GroupHashTable.NONE;
  }

  @Override
  public void save(Cursor out) {
    out.put(current);
    out.put(resumeAt);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    current = in.nextInt();
    resumeAt = in.nextInt();
  }

  @Override
  protected int expand() {
    hashed = 0;
    // The first group may be loaded already, which must not change where the output ends.
    int ofFirstGroup = -1;
    int count = 0;
    while (current < input.rows && count < parents.length && hashed - ofFirstGroup < MOST_HASHED) {
      int group = search.groups[current];
      int end = current + 1;
      while (end < input.rows && search.groups[end] == group) {
        end++;
      }
      if (index == null || group == TableFile.ABSENT) {
        count = passOver(end, count);
      } else {
        hashed += index.load(group);
        ofFirstGroup = ofFirstGroup < 0 ? hashed : ofFirstGroup;
        index.find(wanted, current, end, firsts);
        count = joins ? addMatches(index, end, count) : addMisses(end, count);
      }
    }
    return count;
  }

  /** Rows whose key is not in the table. Misses never outnumber the input, so they have room. */
  private int passOver(int end, int before) {
    int count = before;
    for (int row = current; !joins && row < end; row++) {
      parents[count++] = row;
    }
    current = end;
    return count;
  }

  private int addMisses(int end, int before) {
    int count = before;
    for (int row = current; row < end; row++) {
      if (firsts[row] == GroupHashTable.NONE) {
        parents[count++] = row;
      }
    }
    current = end;
    return count;
  }

  private int addMatches(GroupHashTable group, int end, int before) {
    int count = before;
    int match = resumeAt;
    int row = current;
    for (; row < end; row++) {
      match = match == GroupHashTable.NONE ? firsts[row] : match;
      for (; match != GroupHashTable.NONE && count < parents.length; match = group.after(match)) {
        parents[count] = row;
        positions[count++] = match;
      }
      if (match != GroupHashTable.NONE) {
        break;
      }
    }
    current = row;
    resumeAt = match;
    for (Binding binding : bindings) {
      group.gather(binding.column(), positions, before, count, output.register(binding.register()));
    }
    return count;
  }

  @Override
  public int effort() {
    return hashed / HASHED_PER_EFFORT;
  }
}
