package org.accrete.runtime.partition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.accrete.core.memory.Pager;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/** The tables that a partition probes. Until it is closed, they may be cached in spare memory. */
final class ProbedTables implements AutoCloseable {
  private final Pager pager;
  private final Function<Long, List<TableFile>> parts;
  private final Map<Long, RunList> tables = new HashMap<>();

  ProbedTables(Pager pager, Function<Long, List<TableFile>> parts) {
    this.pager = pager;
    this.parts = parts;
  }

  RunList index(long table) {
    return tables.computeIfAbsent(table, _ -> cacheIn(pager, RunList.of(parts.apply(table))));
  }

  private static RunList cacheIn(Pager lender, RunList table) {
    table.runs().forEach(run -> run.cacheIn(lender));
    return table;
  }

  @Override
  public void close() {
    tables.values().forEach(table -> cacheIn(Pager.NONE, table));
  }
}
