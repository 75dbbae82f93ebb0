package org.accrete.server.routes;

import java.time.Instant;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Invitation;
import org.accrete.client.api.Problem;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.core.rows.InputError;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.SignInCodes;
import org.accrete.server.security.TokenSigner;

/** The whole API: who may ask, which route answers, and what a failure looks like. */
public final class HttpApi implements RequestHandler {
  private static final Logger LOG = Logger.getLogger(HttpApi.class.getName());

  private final RouteTable routeTable = new RouteTable();
  private final SignInCodes signInCodes = new SignInCodes();
  private final TokenSigner tokens;
  private final LocalNode localNode;

  public HttpApi(
      ClusterService service, PartRowReader reader, TokenSigner tokens, LocalNode localNode) {
    this.tokens = tokens;
    this.localNode = localNode;
    ClusterRoutes cluster = new ClusterRoutes(service, tokens, localNode);
    ResultCache results = new ResultCache(service);
    cluster.addTo(routeTable);
    ProgramRoutes.addTo(routeTable);
    new LoadRoutes(service, cluster, localNode).addTo(routeTable);
    new QueryRoutes(service, cluster, results).addTo(routeTable);
    new ResultPageRoutes(results, reader, localNode).addTo(routeTable);
    new MetricsRoute(service, localNode.memory()).addTo(routeTable);
  }

  @Override
  public Optional<HttpReply> answerFromHeaders(Head head) {
    if (head.method().equals("OPTIONS")) {
      // A console whose own node is gone asks another, and its browser first asks whether it may.
      return Optional.of(HttpReply.json(RouteTable.DONE));
    }
    if (isPost(head, "/api/v1/invitations/redeem")) {
      return Optional.of(redeem(head.token()));
    }
    if (!head.target().startsWith("/api/") && !head.target().startsWith("/metrics")) {
      return Optional.of(PublicPages.answer(head, localNode.self()));
    }
    return caller(head).isPresent() ? Optional.empty() : Optional.of(unauthenticated());
  }

  @Override
  public HttpReply answer(Head head, byte[] body) {
    return caller(head)
        .map(caller ->
            isPost(head, "/api/v1/invitations")
                ? invite(head.token())
                : answer(caller, head.method(), head.target(), body))
        .orElseGet(HttpApi::unauthenticated);
  }

  /** Answers someone who is already known. */
  public HttpReply answer(Caller caller, String method, String target, byte[] body) {
    try {
      return routeTable.answer(caller, method, target, body);
    } catch (Refusal refusal) {
      return refused(refusal);
    } catch (ProgramError error) {
      return HttpReply.of(ClusterViews.problem(error));
    } catch (InputError | IllegalArgumentException error) {
      return HttpReply.of(Problem.Kind.INVALID, String.valueOf(error.getMessage()));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      // One request must not take the node down, and then each node at which it is repeated.
      LOG.log(Level.WARNING, "failed to answer " + method + " " + target, e);
      return HttpReply.of(
          Problem.Kind.FAILED, "node " + localNode.self() + " failed to answer; its log says why");
    }
  }

  private static boolean isPost(Head head, String target) {
    return head.method().equals("POST") && head.target().equals(target);
  }

  private HttpReply invite(String token) {
    String code = signInCodes.issue(token, Instant.now());
    return HttpReply.json(new Invitation(localNode.url() + "#invitation=" + code));
  }

  private HttpReply redeem(String code) {
    Instant now = Instant.now();
    return signInCodes
        .redeem(code, now)
        .flatMap(token ->
            tokens.check(token, now).map(caller -> new AccessToken(caller.analyst(), token)))
        .map(HttpReply::json)
        .orElseGet(() ->
            HttpReply.of(
                Problem.Kind.UNAUTHENTICATED,
                "this link has been used or is too old; run `accrete console` again"));
  }

  private Optional<Caller> caller(Head head) {
    return tokens.check(head.token(), Instant.now());
  }

  private HttpReply refused(Refusal refusal) {
    String message = refusal.getMessage();
    return switch (refusal.kind()) {
      case BAD_REQUEST -> HttpReply.of(Problem.Kind.INVALID, message);
      case NOT_FOUND -> HttpReply.of(Problem.Kind.NOT_FOUND, message);
      case FORBIDDEN -> HttpReply.of(Problem.Kind.FORBIDDEN, message);
      case FAILED -> HttpReply.of(Problem.Kind.FAILED, message);
      case UNAVAILABLE -> HttpReply.of(Problem.Kind.UNAVAILABLE, withObstacle(message));
      case CONFLICT -> HttpReply.of(Problem.Kind.CONFLICT, message);
      case STALLED -> HttpReply.of(Problem.Kind.STALLED, withObstacle(message));
    };
  }

  private String withObstacle(String message) {
    return message + localNode.obstacle().get().map(why -> "; " + why).orElse("");
  }

  private static HttpReply unauthenticated() {
    return HttpReply.of(
        Problem.Kind.UNAUTHENTICATED,
        "the token is missing, expired or another cluster's; ask the operator for one");
  }
}
