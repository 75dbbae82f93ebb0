package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.QueryLimits;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.server.security.TokenSigner;

/** What the operator decides about analysts: their tokens, and the ceilings on their queries. */
record PolicyRoutes(ClusterService service, TokenSigner tokens) {
  /** The tokens of 0.1.0 have their node's bare clock for a serial number, in microseconds. */
  private static final long ABOVE_SERIALS_OF_0_1_0 = 100_000_000_000_000_000L;

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/tokens", this::mint);
    routeTable.add("POST", "/api/v1/tokens/revoke", this::revoke);
    routeTable.add("GET", "/api/v1/limits", _ -> limits());
    routeTable.add("POST", "/api/v1/limits", this::setLimits);
  }

  private AccessToken mint(RouteRequest request) {
    request.mustBeOperator("make tokens");
    AccessToken.Request wanted = request.json(AccessToken.Request.class);
    boolean monitoring = Objects.requireNonNullElse(wanted.monitoring(), false);
    if (wanted.analyst().equals(Caller.OPERATOR.analyst())
        && (monitoring || wanted.days() != null)) {
      throw Refusal.badRequest(
          "that name is the operator's, whose tokens have all rights and never expire; choose"
              + " another");
    }
    Optional<Instant> expiry =
        Optional.ofNullable(wanted.days())
            .map(days -> Instant.ofEpochMilli(await(service.date())).plus(Duration.ofDays(days)));
    long serial = change(request, PolicyChange.ofNewToken(serialByTheClock())).lastSerial();
    return new AccessToken(
        wanted.analyst(),
        monitoring
            ? tokens.mintForMonitoring(wanted.analyst(), expiry, serial)
            : tokens.mint(wanted.analyst(), expiry, serial));
  }

  private Object revoke(RouteRequest request) {
    request.mustBeOperator("revoke tokens");
    AccessToken.Revoke wanted = request.json(AccessToken.Revoke.class);
    ClusterPolicy.Revocation revocation;
    if (wanted.token() != null && wanted.analyst() == null) {
      TokenSigner.Verified token =
          tokens
              .check(wanted.token())
              .orElseThrow(() -> Refusal.badRequest("that is not a token of this cluster"));
      if (token.caller().operator() && token.serial() == request.origin().tokenSerial()) {
        throw Refusal.badRequest(
            "that is the token that you are using; make another with `accrete token operator`, and"
                + " use that one to revoke it");
      }
      revocation =
          new ClusterPolicy.Revocation(token.caller().analyst(), token.serial(), token.serial());
    } else if (wanted.analyst() != null && wanted.token() == null) {
      revocation = new ClusterPolicy.Revocation(wanted.analyst(), 0, serialByTheClock());
    } else {
      throw Refusal.badRequest("name either a token or an analyst");
    }
    if (Caller.OPERATOR.analyst().equals(wanted.analyst())) {
      throw Refusal.badRequest("that would leave no operator; revoke each token with --token");
    }
    change(request, PolicyChange.of(revocation));
    return RouteTable.DONE;
  }

  private HttpReply setLimits(RouteRequest request) {
    request.mustBeOperator("set limits");
    QueryLimits wanted = request.json(QueryLimits.class);
    Optional<Long> millis =
        Optional.ofNullable(wanted.maxTimeSeconds())
            .map(seconds -> (long) Math.ceil(1000 * seconds));
    Optional<Long> bytes = Optional.ofNullable(wanted.maxQuotaBytes());
    if (millis.orElse(1L) <= 0 || bytes.orElse(0L) < 0) {
      throw Refusal.badRequest("the time must be positive, and the quota positive or 0");
    }
    change(request, PolicyChange.ofLimits(millis, bytes));
    return limits();
  }

  private ClusterPolicy change(RouteRequest request, PolicyChange change) {
    return await(service.from(request.origin()).changePolicy(request.caller(), change));
  }

  /** Only the clock can stand for tokens that the log lost in a restore. */
  private static long serialByTheClock() {
    return ABOVE_SERIALS_OF_0_1_0 + ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** The version is read first, so it is never newer than the limits that it is shown with. */
  private HttpReply limits() {
    long version = await(service.version(new Versioned.Limits()));
    ClusterPolicy policy = await(service.policy());
    return HttpReply.json(
        new QueryLimits(
            policy.maxTimeMillis() / 1e3, policy.maxQuotaBytes(), Long.toString(version)),
        version);
  }
}
