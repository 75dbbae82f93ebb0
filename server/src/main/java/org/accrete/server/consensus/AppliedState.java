package org.accrete.server.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.server.process.ChecksummedFile;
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
      try {
        machine.apply(entry);
      } catch (RuntimeException e) {
        exit(e);
      }
      index = at;
    }
  }

  synchronized void restore(long at, Path snapshot) throws IOException {
    try (InputStream in = ChecksummedFile.open(snapshot)) {
      if (at > index) {
        machine.restore(in);
        index = at;
      }
    } catch (RuntimeException e) {
      exit(e);
    }
  }

  synchronized void clear() {
    machine.clear();
    index = -1;
  }

  HistoryPosition position() {
    return machine.position();
  }

  boolean contradicts(HistoryPosition other) {
    return machine.contradicts(other);
  }

  /** Writes the state as of an index; false if the machine is already past it. */
  synchronized boolean snapshot(long at, Path file) throws IOException {
    if (at >= index) {
      ChecksummedFile.write(file, machine::snapshot);
    }
    return at >= index;
  }

  /** Ratis would log the failure and carry on with the entry left out. */
  private static void exit(RuntimeException failure) {
    if (failure instanceof MalformedMessage malformed) {
      FatalExit.withUnreadableLog(malformed);
    } else {
      FatalExit.because("the coordinators' state machine", failure);
    }
  }
}
