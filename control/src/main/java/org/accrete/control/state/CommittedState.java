package org.accrete.control.state;

import org.accrete.base.wire.Codec;
import org.accrete.base.world.Scheduler;
import org.accrete.control.port.Consensus;

/**
 * A coordinator's copy of the replicated state.
 *
 * <p>A change applies only to the very version that it was decided on. So a repeated entry, or one
 * from a leader that was deposed without knowing, changes nothing, and every decision that takes
 * effect was made knowing all those before it.
 */
public final class CommittedState implements Consensus.StateMachine {
  private final Scheduler clock;
  private Catalogue catalogue = new Catalogue();
  private long version;
  private long author;
  private Moment moment = Moment.ORIGIN;
  private long changedAt;

  public CommittedState(Scheduler clock) {
    this.clock = clock;
    this.changedAt = clock.nanos();
  }

  @Override
  public void apply(byte[] entry) {
    Change change = Codec.decode(Change.class, entry);
    synchronized (this) {
      if (change.version() == version + 1) {
        accept(change);
      }
    }
  }

  @Override
  public byte[] snapshot() {
    return Codec.encode(Change.class, whole());
  }

  @Override
  public void restore(byte[] snapshot) {
    Change whole = Codec.decode(Change.class, snapshot);
    synchronized (this) {
      catalogue = new Catalogue();
      accept(whole);
    }
  }

  /** The change that makes the present state out of nothing. */
  public synchronized Change whole() {
    return new Change(version, author, moment, catalogue.everything());
  }

  /** Whether this change is the last that took effect. */
  public synchronized boolean isAt(long version, long author) {
    return this.version == version && this.author == author;
  }

  /** How long ago the last change was applied here. */
  public synchronized long idleNanos() {
    return clock.nanos() - changedAt;
  }

  private void accept(Change change) {
    catalogue.apply(change.edits());
    version = change.version();
    author = change.author();
    moment = change.moment();
    changedAt = clock.nanos();
  }
}
