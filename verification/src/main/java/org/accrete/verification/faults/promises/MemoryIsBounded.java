package org.accrete.verification.faults.promises;

import java.util.stream.Stream;
import org.accrete.verification.faults.history.Event.MemoryMeasured;
import org.accrete.verification.faults.history.History;

/** {@code --memory} bounds a node's whole process, as the operating system sees it. */
final class MemoryIsBounded implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history
        .all(MemoryMeasured.class)
        .filter(measured -> measured.bytes() > measured.allowed())
        .map(MemoryMeasured::toString);
  }
}
