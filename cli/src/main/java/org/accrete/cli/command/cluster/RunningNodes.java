package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.accrete.client.ApiRequest;
import org.accrete.client.HttpTransport;
import org.accrete.client.RequestAttempt;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;

/** Finds the nodes that prove that they hold some credentials. They need no leader for that. */
final class RunningNodes {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private RunningNodes() {}

  static List<String> among(List<String> addresses, Credentials credentials) throws IOException {
    String token = credentials.tokens().operator();
    List<HttpTransport> transports = new ArrayList<>();
    transports.add(new HttpTransport(token, Optional.empty()));
    if (credentials.haveTls()) {
      transports.add(
          new HttpTransport(token, Optional.of(Tls.forClient(credentials.certificate()))));
    }
    List<CompletableFuture<Optional<String>>> answers =
        addresses.stream()
            .flatMap(address -> transports.stream().map(transport -> ask(transport, address)))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).distinct().toList();
  }

  private static CompletableFuture<Optional<String>> ask(HttpTransport transport, String address) {
    CompletableFuture<Optional<String>> answer = new CompletableFuture<>();
    var _ =
        RequestAttempt.start(attempt -> {
          try {
            int status = transport.exchange(address, ApiRequest.HEALTH, attempt).status();
            answer.complete(Optional.of(address).filter(_ -> status == 200));
          } catch (IOException _) {
            answer.complete(Optional.empty());
          }
        });
    return answer.completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
