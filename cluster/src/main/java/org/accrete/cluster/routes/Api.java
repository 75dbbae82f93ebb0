package org.accrete.cluster.routes;

import java.time.Instant;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.base.rows.InputError;
import org.accrete.cluster.api.Invitation;
import org.accrete.cluster.api.Problem;
import org.accrete.cluster.api.Reply;
import org.accrete.cluster.api.Token;
import org.accrete.cluster.http.Handler;
import org.accrete.cluster.security.Invitations;
import org.accrete.cluster.security.Tokens;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Service;
import org.accrete.language.program.ProgramError;

/** The whole API: who may ask, which route answers, and what a failure looks like. */
public final class Api implements Handler {
  private static final Logger LOG = Logger.getLogger(Api.class.getName());

  private final RouteTable routeTable = new RouteTable();
  private final Invitations invitations = new Invitations();
  private final Tokens tokens;
  private final Site site;

  public Api(Service service, RowReader reader, Tokens tokens, Site site) {
    this.tokens = tokens;
    this.site = site;
    ClusterRoutes cluster = new ClusterRoutes(service, tokens, site);
    Answers answers = new Answers(service);
    cluster.addTo(routeTable);
    ProgramRoutes.addTo(routeTable);
    new LoadRoutes(service, cluster, site).addTo(routeTable);
    new QueryRoutes(service, cluster, answers).addTo(routeTable);
    new PageRoutes(answers, reader, site).addTo(routeTable);
    new Metrics(service, site.memory()).addTo(routeTable);
  }

  @Override
  public Optional<Reply> screen(Head head) {
    if (head.method().equals("OPTIONS")) {
      // A console whose own node is gone asks another, and its browser first asks whether it may.
      return Optional.of(Reply.json(RouteTable.DONE));
    }
    if (isPost(head, "/api/v1/invitations/redeem")) {
      return Optional.of(redeem(head.token()));
    }
    if (!head.target().startsWith("/api/") && !head.target().startsWith("/metrics")) {
      return Optional.of(OpenPages.answer(head, site.self()));
    }
    return caller(head).isPresent() ? Optional.empty() : Optional.of(stranger());
  }

  @Override
  public Reply answer(Head head, byte[] body) {
    return caller(head)
        .map(caller ->
            isPost(head, "/api/v1/invitations")
                ? invite(head.token())
                : answer(caller, head.method(), head.target(), body))
        .orElseGet(Api::stranger);
  }

  /** Answers someone who is already known. */
  public Reply answer(Caller caller, String method, String target, byte[] body) {
    try {
      return routeTable.answer(caller, method, target, body);
    } catch (Refusal refusal) {
      return refused(refusal);
    } catch (ProgramError error) {
      return Reply.of(Views.problem(error));
    } catch (InputError | IllegalArgumentException error) {
      return Reply.of(Problem.Kind.INVALID, String.valueOf(error.getMessage()));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      // One request must not take the node down, and then each node at which it is repeated.
      LOG.log(Level.WARNING, "failed to answer " + method + " " + target, e);
      return Reply.of(
          Problem.Kind.FAILED, "node " + site.self() + " failed to answer; its log says why");
    }
  }

  private static boolean isPost(Head head, String target) {
    return head.method().equals("POST") && head.target().equals(target);
  }

  private Reply invite(String token) {
    String code = invitations.issue(token, Instant.now());
    return Reply.json(new Invitation(site.url() + "#invitation=" + code));
  }

  private Reply redeem(String code) {
    Instant now = Instant.now();
    return invitations
        .redeem(code, now)
        .flatMap(
            token -> tokens.check(token, now).map(caller -> new Token(caller.analyst(), token)))
        .map(Reply::json)
        .orElseGet(() ->
            Reply.of(
                Problem.Kind.UNAUTHENTICATED,
                "this link has been used or is too old; run `accrete console` again"));
  }

  private Optional<Caller> caller(Head head) {
    return tokens.check(head.token(), Instant.now());
  }

  private Reply refused(Refusal refusal) {
    String message = refusal.getMessage();
    return switch (refusal.kind()) {
      case BAD_REQUEST -> Reply.of(Problem.Kind.INVALID, message);
      case NOT_FOUND -> Reply.of(Problem.Kind.NOT_FOUND, message);
      case FORBIDDEN -> Reply.of(Problem.Kind.FORBIDDEN, message);
      case FAILED -> Reply.of(Problem.Kind.FAILED, message);
      case UNAVAILABLE -> Reply.of(Problem.Kind.UNAVAILABLE, withObstacle(message));
      case CONFLICT -> Reply.of(Problem.Kind.CONFLICT, message);
      case STALLED -> Reply.of(Problem.Kind.STALLED, withObstacle(message));
    };
  }

  private String withObstacle(String message) {
    return message + site.obstacle().get().map(why -> "; " + why).orElse("");
  }

  private static Reply stranger() {
    return Reply.of(
        Problem.Kind.UNAUTHENTICATED,
        "the token is missing, expired or another cluster's; ask the operator for one");
  }
}
