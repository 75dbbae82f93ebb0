package org.accrete.control.state;

import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.Sickness;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.RetiredTags;
import org.accrete.core.wire.Tag;

/**
 * A node that has joined at some time. It is live from its admission until its eviction.
 *
 * @param coordinator a copy of what consensus has decided, for the nodes that take no part in it
 * @param retired whether it was drained and then left. It is remembered only so that it is still
 *     drained if it returns.
 */
@Tag(3)
@RetiredTags(4)
public record Member(
    @Tag(1) NodeIdentity identity,
    @Tag(2) boolean live,
    @Tag(3) boolean draining,
    @Tag(5) boolean coordinator,
    @Tag(6) boolean retired,
    @Tag(7) Optional<Sickness> sickness)
    implements CatalogueEntry {

  public static Member admitted(NodeIdentity identity) {
    return new Member(identity, true, false, false, false, Optional.empty());
  }

  public Member evicted() {
    return new Member(identity, false, draining, coordinator, retired, sickness);
  }

  public Member asRetired() {
    return new Member(identity, false, true, coordinator, true, sickness);
  }

  public Member withDraining(boolean value) {
    return new Member(identity, live, value, coordinator, retired && value, sickness);
  }

  public Member withCopies(int value) {
    return new Member(identity.withCopies(value), live, draining, coordinator, retired, sickness);
  }

  public Member withCoordinator(boolean value) {
    return new Member(identity, live, draining, value, retired, sickness);
  }

  public Member withSickness(Optional<Sickness> value) {
    return new Member(identity, live, draining, coordinator, retired, value);
  }

  /** Whether it has no work because it is sick. */
  public boolean isRelieved() {
    return sickness.filter(Sickness::relieved).isPresent();
  }

  public NodeId id() {
    return identity.id();
  }

  public String host() {
    return identity.host();
  }

  /** What may be lost at once with this node: its rack, or its host if it has no rack. */
  public String failureDomain() {
    return identity.rack().isEmpty() ? "host " + host() : "rack " + identity.rack();
  }

  public static long domains(Stream<Member> members) {
    return members.map(Member::failureDomain).distinct().count();
  }

  /** Whether it is left to coordinate so many nodes, with no rows of its own. */
  public boolean isSparedAmong(int nodes) {
    return coordinator && ClusterSize.sparesCoordinator(identity.workers(), nodes);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.MEMBER, id().address());
  }
}
