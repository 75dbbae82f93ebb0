package org.accrete.control.state;

import org.accrete.base.world.NodeId;

/**
 * The current epoch.
 *
 * @param audit rises whenever what nodes have reported about their files may no longer be true, and
 *     so with every change of members or placement
 * @param redundant whether the cluster has ever had two hosts
 */
public record Epoch(long number, NodeId leader, long audit, boolean redundant) implements Entry {
  static final Epoch NONE = new Epoch(0, new NodeId(""), 0, false);

  public Epoch nextAudit() {
    return new Epoch(number, leader, audit + 1, redundant);
  }

  public Epoch next() {
    return new Epoch(number + 1, leader, audit + 1, redundant);
  }

  @Override
  public Key key() {
    return Key.of(Kind.EPOCH, 0);
  }
}
