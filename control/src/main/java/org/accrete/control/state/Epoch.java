package org.accrete.control.state;

import org.accrete.core.env.NodeId;

/**
 * The current epoch.
 *
 * @param reportVersion rises whenever what nodes have reported about their files may no longer be
 *     true, and so with every change of members or placement
 * @param redundant whether the cluster has ever had two hosts
 */
public record Epoch(long number, NodeId leader, long reportVersion, boolean redundant)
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
