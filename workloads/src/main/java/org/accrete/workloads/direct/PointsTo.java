package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Andersen's analysis with a work list: loads and stores turn into copies as their pointers gain
 * targets. Sets are short lists, searched from end to end, which suits sets of tens of members.
 */
final class PointsTo implements DirectAlgorithm {
  private final DenseIds ids = new DenseIds();
  private final Adjacency addresses;
  private final Adjacency copiesFrom;
  private final Adjacency loadsThrough;
  private final Adjacency storesThrough;
  private final IntList[] targets;
  private final IntList[] flowsTo;
  private final IntPairList pointsTo = new IntPairList();
  private long joined;

  PointsTo(InputRelations input) {
    for (String relation : List.of("copy", "address", "load", "store")) {
      ids.add(input.get(relation), 0, 1);
    }
    addresses = new Adjacency(input.get("address"), ids, 0);
    copiesFrom = new Adjacency(input.get("copy"), ids, 1);
    loadsThrough = new Adjacency(input.get("load"), ids, 1);
    storesThrough = new Adjacency(input.get("store"), ids, 0);
    targets = new IntList[ids.size()];
    flowsTo = new IntList[ids.size()];
  }

  @Override
  public long run() {
    Arrays.setAll(targets, _ -> new IntList());
    Arrays.setAll(flowsTo, _ -> new IntList());
    pointsTo.clear();
    joined = 0;
    for (int variable = 0, next = 0; variable < targets.length; variable++) {
      for (int at = addresses.starts[variable]; at < addresses.starts[variable + 1]; at++) {
        point(variable, addresses.targets[at]);
      }
      for (int at = copiesFrom.starts[variable]; at < copiesFrom.starts[variable + 1]; at++) {
        flow(variable, copiesFrom.targets[at]);
      }
      for (; next < pointsTo.size(); next++) {
        propagate(pointsTo.left(next), pointsTo.right(next));
      }
    }
    return joined;
  }

  private void propagate(int pointer, int target) {
    for (int i = 0; i < flowsTo[pointer].size(); i++) {
      point(flowsTo[pointer].get(i), target);
    }
    for (int at = loadsThrough.starts[pointer]; at < loadsThrough.starts[pointer + 1]; at++) {
      flow(target, loadsThrough.targets[at]);
    }
    for (int at = storesThrough.starts[pointer]; at < storesThrough.starts[pointer + 1]; at++) {
      flow(storesThrough.targets[at], target);
    }
  }

  private void flow(int from, int to) {
    if (addIfNew(flowsTo[from], to)) {
      for (int i = 0; i < targets[from].size(); i++) {
        point(to, targets[from].get(i));
      }
    }
  }

  private void point(int pointer, int target) {
    joined++;
    if (addIfNew(targets[pointer], target)) {
      pointsTo.add(pointer, target);
    }
  }

  private static boolean addIfNew(IntList set, int member) {
    for (int i = 0; i < set.size(); i++) {
      if (set.get(i) == member) {
        return false;
      }
    }
    set.add(member);
    return true;
  }

  @Override
  public Map<String, OutputDigest> outputs() {
    return Map.of("points_to", pointsTo.answer(ids));
  }
}
