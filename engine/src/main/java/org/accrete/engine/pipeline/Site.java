package org.accrete.engine.pipeline;

import java.util.Optional;
import org.accrete.base.memory.Span;
import org.accrete.base.table.TableFile;
import org.accrete.engine.store.HubWatch;
import org.accrete.engine.store.Lookup;
import org.accrete.language.plan.Fault;
import org.jspecify.annotations.Nullable;

/** The partition that a pipeline is running in. */
public interface Site {
  int number();

  /** This partition's part of a keyed table, or null if the catalogue says that it has no rows. */
  @Nullable TableFile index(long table);

  Lookup lookup(int store, int lookup);

  Optional<HubWatch> watch(int store);

  /** Room to work in, which lasts as long as the partition. */
  Span newSpan();

  void record(Fault fault);

  /** Keeps rows that are half way through a pipeline as facts, to be fired later. */
  void park(int channel, long[][] columns, int count);
}
