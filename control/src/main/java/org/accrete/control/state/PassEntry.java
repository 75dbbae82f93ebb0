package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.plan.Route;
import org.accrete.core.wire.Tag;

/**
 * The making of one table from the rows of others, a partition at a time. The table is open for as
 * long as this entry lasts.
 *
 * @param load the one that it is for, or else the stage
 * @param inputs a load's blocks, and then any segments that lose the {@code excluded} rows. A
 *     stage's pass has none, since it reads the runs of that stage's tasks
 * @param sampleBytes what the table's sample may take
 * @param made whether every partition's last task is done
 * @param failure why it has been given up, if it has
 */
@Tag(82)
public record PassEntry(
    @Tag(1) long table,
    @Tag(2) long load,
    @Tag(3) String analyst,
    @Tag(4) List<Long> inputs,
    @Tag(5) Optional<ColumnRanges> excluded,
    @Tag(6) Shape shape,
    @Tag(7) long sampleBytes,
    @Tag(8) boolean made,
    @Tag(9) Optional<String> failure)
    implements CatalogueEntry {

  /** The table's columns, how it lies, and in how many slices each partition is sorted. */
  public record Shape(
      @Tag(1) List<Type> types,
      @Tag(2) Route route,
      @Tag(3) List<Integer> key,
      @Tag(4) int partitions,
      @Tag(5) int slices) {
    /** The tasks that make one partition. Several slices take one more, which merges them. */
    public int tasksEach() {
      return slices == 1 ? 1 : slices + 1;
    }
  }

  public boolean isOfStage() {
    return inputs.isEmpty();
  }

  public boolean isRunning() {
    return !made && failure.isEmpty();
  }

  public PassEntry withMade(boolean whole) {
    return new PassEntry(
        table, load, analyst, inputs, excluded, shape, sampleBytes, whole, failure);
  }

  public PassEntry failed(String reason) {
    return new PassEntry(
        table, load, analyst, inputs, excluded, shape, sampleBytes, made, Optional.of(reason));
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.PASS, table);
  }
}
