package org.accrete.control.state;

import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * A node that has joined at some time. It is live from its admission until its eviction.
 *
 * @param speed of each of its workers, where a typical one has {@link #USUAL_SPEED}
 */
@Tag(3)
public record Member(
    @Tag(1) NodeIdentity identity,
    @Tag(2) boolean live,
    @Tag(3) boolean draining,
    @Tag(4) int speed)
    implements CatalogueEntry {
  public static final int USUAL_SPEED = 20;

  /** A member that has not been found slower or faster than the rest. */
  public Member(NodeIdentity identity, boolean live, boolean draining) {
    this(identity, live, draining, USUAL_SPEED);
  }

  public NodeId id() {
    return identity.id();
  }

  public String host() {
    return identity.host();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.MEMBER, id().address());
  }
}
