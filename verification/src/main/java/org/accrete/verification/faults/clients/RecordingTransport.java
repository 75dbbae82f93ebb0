package org.accrete.verification.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.accrete.client.ApiRequest;
import org.accrete.client.ClientTransport;
import org.accrete.client.RequestAttempt;
import org.accrete.client.api.HttpReply;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Recorder;

/**
 * Records every request with its reply. It also drops some replies to requests that change
 * something, so that the client repeats them at another node, as it would after a crash.
 */
record RecordingTransport(String analyst, ClientTransport transport, Recorder recorder)
    implements ClientTransport {
  private static final String ROOT = "/api/v1/";
  private static final double CHANCE_TO_DROP = 0.05;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    long sent = Recorder.now();
    HttpReply reply;
    try {
      reply = transport.exchange(node, request, attempt);
    } catch (IOException e) {
      record(sent, node, request, 0, e.toString());
      throw e;
    }
    record(sent, node, request, reply.status(), text(reply.contentType(), reply.body()));
    if (!request.method().equals("GET")
        && ThreadLocalRandom.current().nextDouble() < CHANCE_TO_DROP) {
      throw new IOException("the reply was dropped on purpose");
    }
    return reply;
  }

  /** Asks one node once, only so that its answer is on record. Waits for it a short while. */
  void requestOnce(String node, String method, String path) throws InterruptedException {
    ApiRequest request =
        new ApiRequest(method, ROOT + path, "application/json", new byte[0], Duration.ZERO, false);
    CountDownLatch done = new CountDownLatch(1);
    RequestAttempt.start(attempt -> {
      try {
        exchange(node, request, attempt);
      } catch (IOException _) {
        // That is on record too.
      }
      done.countDown();
    });
    // A paused node's late answer is the most likely to be stale, so the attempt is left running.
    boolean _ = done.await(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void record(long sent, String node, ApiRequest request, int status, String reply) {
    String target = request.target().substring(ROOT.length());
    recorder.write(
        new Exchange(
            sent,
            Recorder.now(),
            analyst,
            node,
            request.method(),
            target,
            text(request.contentType(), request.body()),
            status,
            target.startsWith("tokens?") ? "a secret" : reply));
  }

  private static String text(String contentType, byte[] body) {
    return contentType.contains("json") ? new String(body, UTF_8) : body.length + " bytes";
  }
}
