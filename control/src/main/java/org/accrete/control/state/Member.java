package org.accrete.control.state;

import org.accrete.base.world.NodeId;

/** A node that has joined at some time. It is live from its admission until its eviction. */
public record Member(Identity identity, boolean live, boolean draining) implements Entry {
  public NodeId id() {
    return identity.id();
  }

  public String host() {
    return identity.host();
  }

  @Override
  public Key key() {
    return Key.of(Kind.MEMBER, id().address());
  }
}
