package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.server.routes.Futures.await;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.accrete.client.SeenPosition;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.port.HistoryPosition;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.TokenSigner;

/**
 * Has the leader let each request in. This node may have been paused or cut off, so it knows
 * neither whether the token has been revoked, nor whether the client has had its answer elsewhere.
 *
 * @param followed how far this process has followed a leader
 */
record Admission(ClusterService service, Supplier<Optional<HistoryPosition>> followed) {
  /**
   * These ask the leader themselves for anything private. Most have something to say without one,
   * and a page of an output has its own question.
   */
  private static final Pattern EXEMPT =
      Pattern.compile(
          "(/api/v1/(queries/[^/?]+(/outputs/[^/?]+)?|cluster|console)|/metrics)(\\?.*)?");

  /**
   * Refuses a revoked token, a client of another history, and a change whose client has gone.
   *
   * @param content the body, as far as it tells this request from others
   */
  Origin admit(
      TokenSigner.Verified token,
      RequestHandler.Head head,
      byte[] content,
      RequestHandler.Exchange exchange)
      throws InterruptedException {
    Origin origin =
        token
            .origin()
            .havingSeen(
                exchange
                    .clientsPosition()
                    .map(seen -> new HistoryPosition(seen.cluster(), seen.term(), seen.version())));
    if (head.method().equals("GET")) {
      if (!EXEMPT.matcher(head.target()).matches()) {
        await(service.from(origin).admit());
      }
      return origin;
    }
    await(service.from(origin).admit());
    if (!exchange.isClientConnected()) {
      throw Refusal.unavailable("the client has gone");
    }
    Origin known = origin.withDigest(digest(head, content));
    return head.ifMatch().isEmpty() ? known : known.decidedOn(RouteRequest.version(head.ifMatch()));
  }

  /**
   * Gives an admitted client this node's position. One that the leader may not have checked is
   * given none, or it would forget another history on being told of this one.
   */
  void tellPosition(Origin origin, RequestHandler.Head head, RequestHandler.Exchange exchange) {
    if (isOfThisTerm(origin) || !EXEMPT.matcher(head.target()).matches()) {
      followed
          .get()
          .map(own -> new SeenPosition(own.cluster(), own.term(), own.version()))
          .ifPresent(exchange::tellPosition);
    }
  }

  /** Also true of a client that has seen nothing. */
  private boolean isOfThisTerm(Origin origin) {
    return origin.seen().isEmpty()
        || origin
            .seen()
            .map(HistoryPosition::term)
            .equals(followed.get().map(HistoryPosition::term));
  }

  private static String digest(RequestHandler.Head head, byte[] content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(
          (head.method() + " " + head.target() + " " + head.ifMatch() + "\n").getBytes(UTF_8));
      return HexFormat.of().formatHex(digest.digest(content), 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
