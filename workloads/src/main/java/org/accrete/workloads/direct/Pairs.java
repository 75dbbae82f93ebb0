package org.accrete.workloads.direct;

/** A binary relation of dense ids, in the order found, so that it is its own work list. */
final class Pairs {
  private final Ints lefts = new Ints();
  private final Ints rights = new Ints();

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

  Answer answer(DenseIds ids) {
    Answer.Tally tally = new Answer.Tally();
    for (int index = 0; index < size(); index++) {
      tally.add(ids.sparse()[left(index)], ids.sparse()[right(index)]);
    }
    return tally.answer();
  }
}
