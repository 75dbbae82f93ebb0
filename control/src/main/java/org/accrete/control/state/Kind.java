package org.accrete.control.state;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The kinds of {@link Entry}. Workers are told only the shared ones, which hold no statistics. */
public enum Kind {
  EPOCH(Epoch.class, true),
  COUNTERS(Counters.class, true),
  MEMBER(Member.class, true),
  SEATS(Seats.class, true),
  CONTENTS(Contents.class, true),
  STAGE(Stage.class, true),
  LOAD(Load.class, true),
  BLOCK(Block.class, false),
  DESCRIPTION(Description.class, false),
  DATASET(Dataset.class, false),
  KEPT(Kept.class, false),
  SUBMISSION(Submission.class, false),
  WORK(Work.class, false),
  HISTORY(History.class, false),
  ENDING(Ending.class, false),
  SHOWING(Showing.class, false),
  SHOWN(Shown.class, false),
  RECEIPT(Receipt.class, false);

  private static final Map<Class<?>, Kind> BY_TYPE =
      Arrays.stream(values()).collect(Collectors.toMap(kind -> kind.type, kind -> kind));

  private final Class<? extends Entry> type;
  private final boolean shared;

  Kind(Class<? extends Entry> type, boolean shared) {
    this.type = type;
    this.shared = shared;
  }

  static Kind of(Class<? extends Entry> type) {
    return Objects.requireNonNull(BY_TYPE.get(type));
  }

  boolean shared() {
    return shared;
  }
}
