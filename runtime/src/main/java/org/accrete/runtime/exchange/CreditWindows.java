package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.accrete.core.routing.RoutingPolicy;

/**
 * One worker's flow control: it stops producing while any node has a window of its bytes unmerged.
 *
 * <p>This cannot deadlock, although rules are cyclic. Each level has windows of its own. A batch of
 * level 0 is merged without sending anything, so that credit always returns; a batch of a higher
 * level needs credit only of lower ones.
 *
 * <p>While the {@link SharedCredit} is spent, a window narrows but never closes, so no stage waits
 * for another. Receivers then hold no credit back, since that could exceed a narrowed window.
 */
final class CreditWindows {
  /**
   * Through relays, credit comes back over four links that each gather writes, so windows are this
   * much wider.
   */
  private static final int RELAYED_CREDITS = 4;

  private static final int NARROWED_DIVISOR = 8;

  /** Credit rides with rows once it is this fraction of what would be sent by itself. */
  private static final int RIDES_PER_RETURN = 16;

  /** A worker of a member, and one of its windows. */
  record CreditKey(int member, int worker, int level) {}

  private final SharedCredit shared;

  private final int creditBytes;
  private final int[] windows;
  private final int returnBytes;
  private final long[][] spent;
  private final int[] exhausted;
  private final Map<CreditKey, int[]> owed = new LinkedHashMap<>();

  CreditWindows(int creditBytes, int members, int levels, int workers, SharedCredit shared) {
    this.shared = shared;
    this.creditBytes = creditBytes;
    int credits = members > RoutingPolicy.DEFAULT.directNodes() ? RELAYED_CREDITS : 1;
    int windowBytes = creditBytes / (Math.max(members, 4) / credits);
    // What a node's workers hold back together is under half a window, so a sender never starves.
    returnBytes = windowBytes / (2 * workers);
    windows = new int[members];
    Arrays.fill(windows, windowBytes);
    spent = new long[levels][members];
    exhausted = new int[levels];
  }

  /** Merged rows all go to the few members that are one hop away, which get wider windows. */
  void widen(int[] neighbours) {
    for (int member : neighbours) {
      windows[member] =
          Math.max(windows[member], RELAYED_CREDITS * creditBytes / neighbours.length);
    }
  }

  boolean available(int level) {
    return exhausted[level] == 0 && !(shared.isContended() && exceedsNarrowedWindow(level));
  }

  boolean isShared() {
    return shared.isContended();
  }

  private boolean exceedsNarrowedWindow(int level) {
    for (int member = 0; member < windows.length; member++) {
      if (spent[level][member] > windows[member] / NARROWED_DIVISOR
          && shared.isSpent(member, windows[member])) {
        return true;
      }
    }
    return false;
  }

  /** Hands over the credit that is being held back, if its owners may be waiting for it. */
  void settle(ObjIntConsumer<CreditKey> repay) {
    if (shared.isContended()) {
      owed.forEach((key, debt) -> {
        if (debt[0] > 0) {
          repay.accept(key, debt[0]);
        }
      });
      owed.clear();
    }
  }

  /** Hands over the credit that is owed to those members, to whom frames are going anyway. */
  void repayAlongside(BitSet members, ObjIntConsumer<CreditKey> repay) {
    owed.forEach((key, debt) -> {
      if (debt[0] > returnBytes / RIDES_PER_RETURN && members.get(key.member())) {
        repay.accept(key, debt[0]);
        debt[0] = 0;
      }
    });
  }

  /** Whether production may be stopped until this member returns credit. */
  boolean isAwaitedFrom(int member) {
    int windowBytes = windows[member] / (shared.isContended() ? NARROWED_DIVISOR : 1);
    for (long[] ofLevel : spent) {
      if (ofLevel[member] > windowBytes) {
        return true;
      }
    }
    return false;
  }

  /** How many bytes, of all levels, the member has not yet been heard to have dealt with. */
  long unmergedAt(int member) {
    long bytes = 0;
    for (long[] ofLevel : spent) {
      bytes += ofLevel[member];
    }
    return bytes;
  }

  /** The stage or the epoch has ended, and no more credit will return. */
  void close() {
    for (long[] ofLevel : spent) {
      for (int member = 0; member < ofLevel.length; member++) {
        shared.spend(member, -ofLevel[member]);
      }
      Arrays.fill(ofLevel, 0);
    }
  }

  /** Counts bytes sent; a negative number is credit returned. */
  void spend(int member, int level, int bytes) {
    long before = spent[level][member];
    spent[level][member] += bytes;
    shared.spend(member, bytes);
    exhausted[level] +=
        (before + bytes > windows[member] ? 1 : 0) - (before > windows[member] ? 1 : 0);
  }

  /** Notes that a batch was dealt with, and says how much credit to return now, if any. */
  int consume(Batch batch, int level) {
    int[] debt =
        owed.computeIfAbsent(new CreditKey(batch.member(), batch.worker(), level), _ -> new int[1]);
    debt[0] += batch.bytes();
    int due = debt[0] > returnBytes ? debt[0] : 0;
    debt[0] -= due;
    return due;
  }
}
