package org.accrete.server.consensus;

import java.util.Optional;
import org.accrete.control.port.Consensus;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.server.process.FatalExit;

/**
 * The node's state machine, and how far it has got. It outlives a {@link RatisServer}, which
 * replays the log whenever it is opened, so this is what keeps an entry from being applied twice.
 */
final class AppliedState {
  private final Consensus.StateMachine machine;
  private long index = -1;

  AppliedState(Consensus.StateMachine machine) {
    this.machine = machine;
  }

  synchronized void apply(long at, byte[] entry) {
    if (at > index) {
      guarded(() -> machine.apply(entry));
      index = at;
    }
  }

  synchronized void restore(long at, byte[] snapshot) {
    if (at > index) {
      guarded(() -> machine.restore(snapshot));
      index = at;
    }
  }

  synchronized boolean isEmpty() {
    return index < 0;
  }

  /** The state as of an index; nothing if the machine is already past it. */
  synchronized Optional<byte[]> snapshot(long at) {
    return at < index ? Optional.empty() : Optional.of(machine.snapshot());
  }

  /** Ratis would log the failure and carry on with the entry left out. */
  private static void guarded(Runnable change) {
    try {
      change.run();
    } catch (MalformedMessage e) {
      FatalExit.withUnreadableLog(e);
    } catch (RuntimeException e) {
      FatalExit.because("the coordinators' state machine", e);
    }
  }
}
