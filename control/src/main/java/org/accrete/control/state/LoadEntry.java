package org.accrete.control.state;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.core.wire.Tag;

/** A load. Its relation i becomes table {@code id + i}. */
@Tag(7)
public record LoadEntry(
    @Tag(1) long id, @Tag(2) Caller caller, @Tag(3) LoadRequest request, @Tag(4) Phase phase)
    implements CatalogueEntry {
  /** A load only goes forward through these. */
  public enum Phase {
    /** Blocks are arriving. */
    @Tag(1)
    OPEN,
    /** Its tables are final, but no data set names them yet. */
    @Tag(2)
    CLOSING,
    /** It is remembered only so that a repeated commit gets the same answer. */
    @Tag(3)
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
