package org.accrete.control.state;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;

/** A load. Its relation i becomes table {@code id + i}. */
public record LoadEntry(long id, Caller caller, LoadRequest request, Phase phase)
    implements CatalogueEntry {
  /** A load only goes forward through these. */
  public enum Phase {
    /** Blocks are arriving. */
    OPEN,
    /** Its tables are final, but no data set names them yet. */
    CLOSING,
    /** It is remembered only so that a repeated commit gets the same answer. */
    COMMITTED
  }

  public LoadEntry in(Phase next) {
    return new LoadEntry(id, caller, request, next);
  }

  public List<Long> tables() {
    return LongStream.range(id, id + request.relations().size()).boxed().toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOAD, id);
  }
}
