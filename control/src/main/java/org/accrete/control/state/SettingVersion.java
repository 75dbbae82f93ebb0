package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * When the operator last set the limits, or a node's drain. It outlives the node, so that an old
 * drain is not applied to another node at that address.
 */
@Tag(21)
public record SettingVersion(@Tag(1) String setting, @Tag(2) long version)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.SETTING_VERSION, setting);
  }
}
