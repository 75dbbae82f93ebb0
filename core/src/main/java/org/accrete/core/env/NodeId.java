package org.accrete.core.env;

import org.accrete.core.wire.Tag;

/** A node's name: the {@code HOST:PORT} that it advertises. It outlives restarts and disks. */
public record NodeId(@Tag(1) String address) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return address.compareTo(other.address);
  }

  @Override
  public String toString() {
    return address;
  }
}
