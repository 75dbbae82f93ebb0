package org.accrete.verification.faults.clients;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.ErrorResponse;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.SeededRandom;

/**
 * The cluster under test.
 *
 * @param addresses every node that should be up once the faults have stopped
 */
public record TargetCluster(
    List<String> addresses, String operatorToken, Optional<SSLContext> tls) {
  /** Clients outwait every fault, so the outcome of each request is known. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  /** A recorded client that turns first to a random node. */
  Client connect(RecordingTransport transport, SeededRandom random) {
    Client client = new Client(transport, random.shuffled(addresses), PATIENCE);
    while (true) {
      try {
        // Until it has had one answer, a client soon gives up on a cluster that is wholly down.
        client.cluster();
        return client;
      } catch (ClusterError error) {
        if (error.kind().status() != ErrorResponse.Kind.UNAVAILABLE.status()
            || Thread.currentThread().isInterrupted()) {
          throw error;
        }
      }
    }
  }

  RecordingTransport recordingTransport(String analyst, String token, Recorder recorder) {
    return new RecordingTransport(analyst, new HttpTransport(token, tls), recorder);
  }
}
