package org.accrete.verification.faults.promises;

import java.util.Comparator;
import java.util.stream.Stream;
import org.accrete.client.api.Json;
import org.accrete.verification.faults.clients.ClientPool;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/**
 * In the end every node has come back and been given partitions, and every lost copy is made again.
 */
final class RedundancyReturns implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.clusters().stream()
        .max(Comparator.comparingLong(TimedReply::sent))
        .filter(last -> !ClientPool.isWhole(last.value()))
        .map(last -> "the cluster is not whole in the end: " + Json.text(last.value()))
        .stream();
  }
}
