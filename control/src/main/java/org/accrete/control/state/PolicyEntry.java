package org.accrete.control.state;

import org.accrete.control.api.ClusterPolicy;
import org.accrete.core.wire.Tag;

/** The operator's policy. Every node has it, so that each can refuse a revoked token by itself. */
@Tag(30)
public record PolicyEntry(@Tag(1) ClusterPolicy policy) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.POLICY, 0);
  }
}
