package org.accrete.control.state;

import java.util.List;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * The staged blocks of a closed load's table that one node has, by their ordinals.
 *
 * @param blocks those that it had when the load was closed
 * @param remade those that it has made again since, because their holder was lost or slow
 */
@Tag(84)
public record HeldBlocks(
    @Tag(1) long table,
    @Tag(2) NodeId node,
    @Tag(3) List<Integer> blocks,
    @Tag(4) List<Integer> remade)
    implements CatalogueEntry {

  public static EntryKey keyOf(long table, NodeId node) {
    return new EntryKey(EntryKind.HELD_BLOCKS, table, node.address());
  }

  /** Adds the ordinals of all its blocks. They are sparse, and may be as large as any int. */
  public void markIn(Set<Integer> ordinals) {
    ordinals.addAll(blocks);
    ordinals.addAll(remade);
  }

  @Override
  public EntryKey key() {
    return keyOf(table, node);
  }
}
