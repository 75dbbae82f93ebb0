package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.server.routes.Futures.await;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.TokenSigner;

/**
 * Has the leader let each request in. This node may have been paused or cut off, so it knows
 * neither whether the token has been revoked, nor whether the client has had its answer elsewhere.
 */
record Admission(ClusterService service) {
  /** These take the token to the leader themselves, and have something to say if there is none. */
  private static final Pattern EXEMPT =
      Pattern.compile("(/api/v1/queries/[^/?]+|/api/v1/cluster|/metrics)(\\?.*)?");

  /**
   * Refuses a revoked token, and a change whose client has gone.
   *
   * @param content the body, as far as it tells this request from others
   */
  Origin admit(
      TokenSigner.Verified token,
      RequestHandler.Head head,
      byte[] content,
      RequestHandler.Exchange exchange)
      throws InterruptedException {
    Origin origin = Origin.of(token.caller(), token.serial());
    if (head.method().equals("GET")) {
      if (!token.caller().operator() && !EXEMPT.matcher(head.target()).matches()) {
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
