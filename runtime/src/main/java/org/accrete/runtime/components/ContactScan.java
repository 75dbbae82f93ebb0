package org.accrete.runtime.components;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Source;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.state.FactSource;

/** One partition's rows of a {@link Source.Contacts}. For one thread. */
public final class ContactScan implements FactSource {
  private final CellScan pairs;
  private final Supplier<Optional<CellComponents>> components;
  private final int[] found = new int[RowList.BLOCK_ROWS];

  /** The caller must hold the {@code broadcast} tables for as long as it reads. */
  public ContactScan(
      Source.Contacts source, Function<Long, List<TableFile>> inputs, BroadcastTables broadcast) {
    pairs =
        new CellScan(
            new Source.Cells(
                source.table(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                source.ends()),
            inputs,
            broadcast);
    components = () -> source.relabelling().map(broadcast::components);
  }

  @Override
  public long size() {
    return pairs.size();
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    int count = pairs.read(from, limit, columns);
    for (int i = 0; i < count; i++) {
      columns[Source.Contacts.POSITION][i] = from + i;
    }
    Optional<CellComponents> united = components.get();
    for (int end = 0; united.isPresent() && end < 2; end++) {
      long[] component = columns[Source.Contacts.POSITION + 1 + end];
      System.arraycopy(columns[end], 0, component, 0, count);
      united.get().replace(component, count, found);
    }
    return count;
  }
}
