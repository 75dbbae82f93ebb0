package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;
import org.jspecify.annotations.Nullable;

/**
 * A store with one fact for each key. Its subclasses say how a row merges with that fact.
 *
 * <p>A checkpoint is written while merging goes on, so it may show a fact as it was after the
 * checkpoint began. That is safe: the later value is as sound, and it comes with its own stamp.
 *
 * <p>A section is a count, the facts' columns and their stamps. Facts that lie beside an index are
 * saved without their keys: the count is then negative, and the first column holds the differences
 * between their numbers.
 */
abstract non-sealed class KeyedStore implements StoreState {
  final KeyedFacts facts;
  final FiringQueue firingQueue;
  final boolean fires;
  final ScratchBuffers scratch;
  private @Nullable SlotImage image;
  private boolean imageIsDue;
  private final List<Type> savedTypes;
  private final List<Type> savedTypesWithoutKeys = new ArrayList<>(List.of(Type.NUMBER));

  /** With no {@code ranking} of their values, facts fire in no particular order. */
  KeyedStore(
      List<Type> types,
      int keyWidth,
      @Nullable LongUnaryOperator ranking,
      boolean fires,
      Optional<IndexKeys> index,
      ScratchBuffers scratch) {
    this.fires = fires;
    this.scratch = scratch;
    savedTypes = new ArrayList<>(types);
    savedTypes.add(Type.NUMBER);
    savedTypesWithoutKeys.addAll(savedTypes.subList(keyWidth, savedTypes.size()));
    facts = new KeyedFacts(types.size(), keyWidth, fires, index, scratch);
    firingQueue = new FiringQueue(facts, ranking, scratch);
  }

  @Override
  public RowList facts() {
    return facts.all();
  }

  @Override
  public void freeze() {
    facts.freeze();
  }

  @Override
  public PendingFacts pending() {
    return firingQueue;
  }

  @Override
  public void beginCheckpoint() {
    if (image != null) {
      image.begin(imageIsDue ? facts.slots().capacity() : 0);
    }
    facts.beginChanges(imageIsDue);
    imageIsDue = false;
  }

  @Override
  public boolean save(ByteSink out) {
    int[] changed = scratch.rows;
    int count = facts.takeChanges(changed);
    if (count == 0) {
      return false;
    }
    boolean indexed = changed[0] < facts.indexedKeys();
    out.putInt(indexed ? -count : count);
    if (indexed) {
      facts.prefetch(changed, count);
      out.putInt(changed[0]);
      for (int i = 0; i < count; i++) {
        scratch.values[i] = (long) changed[i] - changed[Math.max(0, i - 1)];
      }
      scratch.packValues(out, Type.NUMBER, count);
    }
    for (int column = indexed ? facts.keyWidth() : 0; column < facts.width(); column++) {
      facts.gather(column, changed, count, scratch.values);
      scratch.packValues(out, savedTypes.get(column), count);
    }
    if (fires) {
      firingQueue.save(changed, count, scratch.values);
    } else {
      Arrays.fill(scratch.values, 0, count, 0);
    }
    scratch.packValues(out, Type.NUMBER, count);
    return true;
  }

  @Override
  public void markAllDirty() {
    imageIsDue = image != null && facts.slots().isOutOfMemory();
    facts.allChanged(imageIsDue);
  }

  @Override
  public void enableImages(Store planned) {
    image = scratch.flusher.map(flusher -> new SlotImage(planned, flusher)).orElse(null);
  }

  @Override
  public boolean hasRunsToCut() {
    return image != null && image.isSaving();
  }

  @Override
  public boolean cutRuns() {
    return image != null && image.save(facts.slots());
  }

  @Override
  public List<CompletableFuture<StoredRun>> takeUnsavedRuns() {
    return image == null ? List.of() : image.runs();
  }

  @Override
  public void restore(StoredRun run) {
    if (facts.slots().size() > 0) {
      throw new IllegalStateException("an image would overwrite slots that are newer");
    }
    facts.expectAllKeys();
    firingQueue.noteRestoredStamps();
    Objects.requireNonNull(image).restore(run);
  }

  @Override
  public boolean loadRuns() {
    return image != null && image.load(facts.slots());
  }

  @Override
  public void restore(ByteBuffer section) {
    int signedCount = section.getInt();
    int count = Math.abs(signedCount);
    int[] found = scratch.rows;
    long[][] columns;
    int stampColumn;
    if (signedCount < 0) {
      int fact = section.getInt();
      columns = scratch.unpack(section, savedTypesWithoutKeys, count);
      stampColumn = savedTypesWithoutKeys.size() - 1;
      for (int i = 0; i < count; i++) {
        fact += (int) columns[0][i];
        found[i] = fact;
      }
      facts.addIndexed(found, count, 0);
    } else {
      columns = unpackSaved(section, count);
      stampColumn = facts.width();
      facts.findOrAdd(columns, count, found);
    }
    boolean hasValues = facts.keyWidth() < facts.width();
    if (hasValues && fires) {
      firingQueue.restoreEach(found, columns[stampColumn - 1], columns[stampColumn], count);
      return;
    }
    for (int i = 0; hasValues && i < count; i++) {
      facts.setValue(found[i], columns[stampColumn - 1][i]);
    }
    for (int i = 0; fires && i < count; i++) {
      firingQueue.restore(found[i], columns[stampColumn][i]);
    }
  }

  /** The facts of a section that has their keys, and then their stamps. */
  long[][] unpackSaved(ByteBuffer section, int count) {
    return scratch.unpack(section, savedTypes, count);
  }

  @Override
  public void close() {
    facts.close();
    Optional.ofNullable(image).ifPresent(SlotImage::close);
    firingQueue.close();
  }
}
