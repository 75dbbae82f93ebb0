package org.accrete.cli.job;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.ClusterStatus;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;

/** Whether a job's cluster serves this machine. */
final class ClusterReadiness {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** How long a cluster that could serve waits for its last nodes. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(30);

  private final Client client;
  private final int wantedNodes;
  private Optional<Long> readyAtNanos = Optional.empty();

  ClusterReadiness(Credentials credentials, JobPlan plan, int wantedNodes) throws IOException {
    this.wantedNodes = wantedNodes;
    HttpTransport transport =
        new HttpTransport(
            credentials.operatorToken(), Optional.of(Tls.forClient(credentials.certificate())));
    client = new Client(transport, plan.seeds(), REQUEST_TIMEOUT);
  }

  /** Why a script should not use the cluster now, if that is so. */
  Optional<String> obstacle() {
    try {
      ClusterStatus status = client.cluster();
      var _ = client.datasets(); // A cluster on old folders may give its status, but not these.
      long up =
          status.nodes().stream().filter(node -> node.state() == ClusterStatus.State.UP).count();
      return status.ready() && (up >= wantedNodes || stragglersAreOverdue())
          ? Optional.empty()
          : Optional.of("only " + up + " of its nodes are up");
    } catch (ClusterError e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private boolean stragglersAreOverdue() {
    long since = readyAtNanos.orElseGet(System::nanoTime);
    readyAtNanos = Optional.of(since);
    return System.nanoTime() - since > STRAGGLER_TIMEOUT.toNanos();
  }
}
