package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.client.Client;
import org.accrete.client.HttpTransport;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OptionalTlsTest {
  /** A client that has a certificate never tries plain text. */
  @Test
  void aNodeOnLoopbackThatHasAKeyAlsoTakesTls(@TempDir Path root) throws Exception {

    try (var nodes = new InProcessCluster(root, 2, ServerSettings.Encryption.OFF_LOOPBACK)) {
      Credentials credentials = Credentials.createWithTls(root.resolve("credentials"));
      nodes.stop(1);
      nodes.start(1);
      nodes.awaitReady();
      HttpTransport secure =
          new HttpTransport(
              nodes.operator(), Optional.of(Tls.forClient(credentials.certificate())));
      assertTrue(
          new Client(secure, List.of(nodes.address(1)), Duration.ofSeconds(60)).cluster().ready());
    }
  }
}
