package org.accrete.server.routes;

import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.client.BoundToken;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.SignInLink;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.core.rows.InputError;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.TokenSigner;

/** The whole API: who may ask, which route answers, and what a failure looks like. */
public final class HttpApi implements RequestHandler {
  private static final Logger LOG = Logger.getLogger(HttpApi.class.getName());

  /**
   * For a program and its facts. Only blocks of rows may be larger: JSON swells as it is parsed.
   */
  private static final int MOST_QUERY_BYTES = 12 << 20;

  private static final int MOST_OTHER_BYTES = 2 << 20;

  private final RouteTable routeTable = new RouteTable();
  private final Authenticator authenticator;
  private final LocalNode localNode;

  public HttpApi(
      ClusterService service, PartRowReader reader, TokenSigner tokens, LocalNode localNode) {
    authenticator = new Authenticator(tokens, service);
    ProgramCompiler compiler = new ProgramCompiler(localNode);
    this.localNode = localNode;
    ClusterRoutes cluster = new ClusterRoutes(service, localNode);
    ResultCache results = new ResultCache(service);
    cluster.addTo(routeTable);
    new PolicyRoutes(service, tokens).addTo(routeTable);
    new ProfileRoutes(service).addTo(routeTable);
    ProgramRoutes.addTo(routeTable, compiler, new ProgramLinker(service));
    new LoadRoutes(service, cluster, localNode).addTo(routeTable);
    new BackupRoutes(service, reader, localNode).addTo(routeTable);
    new QueryRoutes(service, cluster, compiler, results).addTo(routeTable);
    new ResultPageRoutes(service, results, reader, localNode).addTo(routeTable);
    new MetricsRoute(service, localNode).addTo(routeTable);
  }

  @Override
  public Screening screen(Head head) {
    try {
      if (head.method().equals("OPTIONS")) {
        // A console whose own node is gone asks another, and its browser first asks whether it may.
        return new Answered(HttpReply.json(RouteTable.DONE));
      } else if (isPost(head, "/api/v1/invitations/redeem")) {
        return new Answered(HttpReply.json(authenticator.redeem(head.token())));
      } else if (!head.target().startsWith("/api/") && !head.target().startsWith("/metrics")) {
        return new Answered(
            PublicPages.answer(
                head, new BoundToken.Health(localNode.self().address(), authenticator.nonce())));
      }
      Caller caller = authenticator.verify(head).caller();
      if (isPost(head, "/api/v1/invitations")) {
        return new Answered(
            HttpReply.json(
                new SignInLink(localNode.url() + "#invitation=" + authenticator.invite(head))));
      }
      return new Authenticated(caller, mostBodyBytes(head.target()));
    } catch (Refusal refusal) {
      return new Answered(refused(refusal));
    }
  }

  @Override
  public HttpReply answer(Caller caller, Head head, byte[] body) {
    return answer(caller, head.method(), head.target(), body);
  }

  /** Answers someone who is already known. */
  public HttpReply answer(Caller caller, String method, String target, byte[] body) {
    try {
      return routeTable.answer(caller, method, target, body);
    } catch (Refusal refusal) {
      return refused(refusal);
    } catch (ProgramError error) {
      return HttpReply.of(ClusterResponses.problem(error));
    } catch (InputError | IllegalArgumentException error) {
      return HttpReply.of(ErrorResponse.Kind.INVALID, String.valueOf(error.getMessage()));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      // One request must not take the node down, and then each node at which it is repeated.
      LOG.log(Level.WARNING, "failed to answer " + method + " " + target, e);
      return HttpReply.of(
          ErrorResponse.Kind.FAILED,
          "node " + localNode.self() + " failed to answer; its log says why");
    }
  }

  private static int mostBodyBytes(String target) {
    if (target.startsWith("/api/v1/loads/")
        && target.matches("/api/v1/loads/[^/?]+/relations/[^/?]+/blocks/.*")) {
      return Integer.MAX_VALUE;
    }
    return target.equals("/api/v1/queries") || target.equals("/api/v1/explain")
        ? MOST_QUERY_BYTES
        : MOST_OTHER_BYTES;
  }

  private static boolean isPost(Head head, String target) {
    return head.method().equals("POST") && head.target().equals(target);
  }

  private HttpReply refused(Refusal refusal) {
    String message = refusal.getMessage();
    return switch (refusal.kind()) {
      case BAD_REQUEST -> HttpReply.of(ErrorResponse.Kind.INVALID, message);
      case NOT_FOUND -> HttpReply.of(ErrorResponse.Kind.NOT_FOUND, message);
      case UNAUTHENTICATED -> HttpReply.of(ErrorResponse.Kind.UNAUTHENTICATED, message);
      case FORBIDDEN -> HttpReply.of(ErrorResponse.Kind.FORBIDDEN, message);
      case FAILED -> HttpReply.of(ErrorResponse.Kind.FAILED, message);
      case UNAVAILABLE -> HttpReply.of(ErrorResponse.Kind.UNAVAILABLE, withObstacle(message));
      case CONFLICT -> HttpReply.of(ErrorResponse.Kind.CONFLICT, message);
      case STALLED -> HttpReply.of(ErrorResponse.Kind.STALLED, withObstacle(message));
    };
  }

  private String withObstacle(String message) {
    return message + localNode.obstacle().get().map(why -> "; " + why).orElse("");
  }
}
