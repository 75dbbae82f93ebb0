package org.accrete.client;

import java.io.IOException;
import org.accrete.client.api.HttpReply;

/** Carries one request to one node. Safe for any thread. */
@FunctionalInterface
public interface ClientTransport {
  /** May block for good if the node is silent, until the attempt is abandoned. */
  HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt) throws IOException;
}
