package org.accrete.client;

import java.io.IOException;
import org.accrete.cluster.api.Reply;

/** Carries one request to one node. Safe for any thread. */
@FunctionalInterface
public interface Transport {
  /** May block for good if the node is silent, until the attempt is abandoned. */
  Reply exchange(String node, Request request, Attempt attempt) throws IOException;
}
