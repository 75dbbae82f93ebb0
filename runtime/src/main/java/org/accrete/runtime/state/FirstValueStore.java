package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.FloodSize;
import org.accrete.core.plan.Store;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Store.Merge#FIRST} store: the cell of each vertex that a flood has reached.
 *
 * <p>Invariant: each cell that a vertex was offered is the one that it holds, or is connected to
 * that one by this partition's contacts. A vertex's cell never changes, and contacts go straight to
 * a store of the same partition, so the invariant holds for all offers that a checkpoint covers. A
 * partition that loses a vertex may give it another cell. That fires like any new fact, and meets
 * the old cell at the vertex's neighbours.
 *
 * <p>Offers wait in a {@link HashOrderedBuffer} until there are enough for a pass over the index. A
 * checkpoint begins by settling them all.
 */
public final class FirstValueStore extends KeyedStore {
  private static final int RECENT_CONTACTS_PER_VECTOR_ROW = 4;

  /** A pass has from this fraction of the wanted backlog to this multiple of it. */
  private static final int PASS_SPREAD = 4;

  final Optional<IndexKeys> index;
  private final RowList.Sink contacts;
  private final HashOrderedBuffer offers;
  private final PendingOffers pending;
  private boolean expectsCentres;
  private int wantedBacklog;
  private LongPredicate isOwnCell = _ -> false;
  private @Nullable UnitedScouts scouts;

  /** A direct-mapped cache of contacts, two longs each. Large cells meet over and over. */
  private long[] recent = {};

  public FirstValueStore(
      List<Type> types, Optional<IndexKeys> index, RowList.Sink contacts, ScratchBuffers scratch) {
    super(types, types.size() - 1, null, true, index, scratch);
    this.index = index;
    index.ifPresent(IndexKeys::expectAll);
    this.contacts = contacts;
    offers = new HashOrderedBuffer(types, facts.keyWidth(), facts.indexedKeys(), scratch);
    pending = new PendingOffers(this, offers, firingQueue);
  }

  @Override
  public void merge(long[][] columns, int count) {
    offers.add(columns, count);
    // Long passes would take a tenth as much memory as the slots, and crowd out their cache.
    int most = (isOutOfMemory() ? 1 : PASS_SPREAD) * wantedBacklog;
    while (offers.size() > most) {
      settleSomeOffers();
    }
  }

  /** Those that the index has are in its order. */
  @Override
  public RowList facts() {
    if (super.facts().size() > 0) {
      facts.expectAllKeys();
    }
    return super.facts();
  }

  @Override
  public PendingFacts pending() {
    return pending;
  }

  @Override
  public void beginCheckpoint() {
    while (offers.size() > 0) {
      settleSomeOffers();
    }
    super.beginCheckpoint();
  }

  /** How many offers and pending facts the flood aims to have here. */
  void setWantedBacklog(int backlog) {
    wantedBacklog = backlog;
  }

  /** Says how cells are numbered, and which partition this is. */
  void setNumbering(FloodSize size, int partition) {
    isOwnCell = cell -> size.partitionOf(cell) == partition;
    scouts = size.scouts() > 0 ? new UnitedScouts(size) : null;
  }

  /** While centres are left to begin, more offers are sure to come, and a few may wait for them. */
  void setExpectsCentres(boolean expects) {
    expectsCentres = expects;
  }

  boolean hasOffersDue() {
    return offers.isInPass() || offers.size() > (expectsCentres ? wantedBacklog / PASS_SPREAD : 0);
  }

  /** Each offer gives its vertex a cell, makes a contact, or changes nothing. */
  void settleSomeOffers() {
    long[][] columns = scratch.columns(facts.width());
    int count = offers.take(columns);
    int[] found = scratch.rows;
    int[] chosen = scratch.chosen;
    long[] offered = columns[facts.keyWidth()];
    if (scouts != null) {
      scouts.replaceByRoots(offered, count);
    }
    facts.expectAllKeys();
    int added = facts.findOrAdd(columns, count, found);
    firingQueue.addChosen(offered, added);
    if (added == count) {
      return;
    }
    long[] differences = scratch.values;
    facts.gather(facts.keyWidth(), found, count, differences);
    for (int i = 0; i < count; i++) {
      differences[i] ^= offered[i];
    }
    int disputed = SelectionVectors.nonZero(differences, count, chosen);
    for (int i = 0; i < disputed; i++) {
      long cell = offered[chosen[i]];
      long difference = differences[chosen[i]];
      columns[0][i] = cell ^ (difference & -SelectionVectors.isLess(cell ^ difference, cell));
      columns[1][i] = columns[0][i] ^ difference;
    }
    int needed = scouts == null ? disputed : scouts.dropImplied(columns[0], columns[1], disputed);
    int fresh = dropRecent(columns[0], columns[1], needed);
    putOwnCellsFirst(columns[0], columns[1], fresh);
    contacts.add(columns, fresh);
  }

  /** Cells mostly meet at a centre. The first cells of the sorted contacts are then consecutive. */
  private void putOwnCellsFirst(long[] firsts, long[] seconds, int count) {
    for (int i = 0; i < count; i++) {
      long second = seconds[i];
      if (isOwnCell.test(second) && !isOwnCell.test(firsts[i])) {
        seconds[i] = firsts[i];
        firsts[i] = second;
      }
    }
  }

  /** Says how many are left. An empty entry pairs a cell with itself, as no contact does. */
  private int dropRecent(long[] lessers, long[] greaters, int count) {
    if (recent.length == 0 && count > 0) {
      recent = new long[2 * RECENT_CONTACTS_PER_VECTOR_ROW * scratch.vectorRows];
    }
    int[] entries = scratch.chosen;
    for (int i = 0; i < count; i++) {
      long hash = Hashing.extend(Hashing.ofOne(lessers[i]), greaters[i]);
      entries[i] = 2 * Hashing.partition(hash, recent.length / 2);
    }
    long[] differences = scratch.values;
    for (int i = 0; i < count; i++) {
      differences[i] = (recent[entries[i]] ^ lessers[i]) | (recent[entries[i] + 1] ^ greaters[i]);
      recent[entries[i]] = lessers[i];
      recent[entries[i] + 1] = greaters[i];
    }
    int left = SelectionVectors.nonZero(differences, count, scratch.chosen);
    SelectionVectors.compact(lessers, 0, scratch.chosen, left);
    SelectionVectors.compact(greaters, 0, scratch.chosen, left);
    return left;
  }

  boolean isOutOfMemory() {
    return facts.slots().isOutOfMemory();
  }

  /** How many of the index's keys have a cell. */
  int keysWithCells() {
    return facts.slots().size();
  }

  /**
   * Lists the places, in a range of the index's keys, of those that are not known to have a cell,
   * and says how many they are. The range is at most a vector long.
   */
  int listWithoutCells(int from, int count, int[] out) {
    long[] isFree = scratch.values;
    if (keysWithCells() == 0) {
      Arrays.fill(isFree, 0, count, 1);
    } else {
      facts.expectAllKeys();
      facts.slots().markFree(from, count, isFree);
    }
    return SelectionVectors.nonZero(isFree, count, out);
  }

  @Override
  public void close() {
    offers.close();
    super.close();
  }
}
