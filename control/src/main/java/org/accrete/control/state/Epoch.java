package org.accrete.control.state;

import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * The current epoch.
 *
 * @param reportVersion rises whenever what nodes have reported about their files may no longer be
 *     true, and so with every change of members or placement
 * @param redundant whether the cluster has ever had two hosts
 */
@Tag(1)
public record Epoch(
    @Tag(1) long number,
    @Tag(2) NodeId leader,
    @Tag(3) long reportVersion,
    @Tag(4) boolean redundant)
    implements CatalogueEntry {
  static final Epoch NONE = new Epoch(0, new NodeId(""), 0, false);

  public Epoch nextReportVersion() {
    return new Epoch(number, leader, reportVersion + 1, redundant);
  }

  public Epoch next() {
    return new Epoch(number + 1, leader, reportVersion + 1, redundant);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.EPOCH, 0);
  }
}
