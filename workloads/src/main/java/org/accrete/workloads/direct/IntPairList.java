package org.accrete.workloads.direct;

/** A binary relation of dense ids, in the order found, so that it is its own work list. */
final class IntPairList {
  private final IntList lefts = new IntList();
  private final IntList rights = new IntList();

  int size() {
    return lefts.size();
  }

  int left(int index) {
    return lefts.get(index);
  }

  int right(int index) {
    return rights.get(index);
  }

  void add(int left, int right) {
    lefts.add(left);
    rights.add(right);
  }

  void clear() {
    lefts.clear();
    rights.clear();
  }

  OutputDigest answer(DenseIds ids) {
    OutputDigest.Accumulator accumulator = new OutputDigest.Accumulator();
    for (int index = 0; index < size(); index++) {
      accumulator.add(ids.sparse()[left(index)], ids.sparse()[right(index)]);
    }
    return accumulator.answer();
  }
}
