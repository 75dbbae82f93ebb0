package org.accrete.server.routes;

import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.accrete.client.BoundToken;
import org.accrete.client.api.AccessToken;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestCipher;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.security.SignInCodes;
import org.accrete.server.security.TokenSigner;

/** Says whose a token is, and signs browsers in. */
final class Authenticator {
  private static final Pattern METRICS = Pattern.compile("/metrics(\\?.*)?");

  private final SignInCodes signInCodes = new SignInCodes();
  private final String nonce = UUID.randomUUID().toString();
  private final TokenSigner tokens;
  private final ClusterService service;
  private final InstantSource wallClock;
  private final LongSupplier nanos;

  /** Codes age by the monotonic clock, which nobody can put back. */
  Authenticator(
      TokenSigner tokens, ClusterService service, InstantSource wallClock, LongSupplier nanos) {
    this.wallClock = wallClock;
    this.nanos = nanos;
    this.tokens = tokens;
    this.service = service;
  }

  /** Different for every process, so that a {@link BoundToken} dies with it. */
  String nonce() {
    return nonce;
  }

  /** Refuses a token that is not good, and an analyst's until revocations are known. */
  TokenSigner.Verified verify(RequestHandler.Head head) {
    boolean whole = head.token().indexOf(BoundToken.MARK) < 0;
    if (whole && !head.token().isEmpty() && !head.takesWholeToken()) {
      throw unauthenticated(
          "a token must not be sent over http://, where any user of this machine could take it once"
              + " this node stops. Use https:// at the same port, and trust the cluster.pem in the"
              + " cluster's credentials, as with curl --cacert");
    }
    TokenSigner.Verified verified =
        genuine(head, nonce)
            .orElseThrow(() ->
                unauthenticated(
                    "the token is missing, expired or another cluster's; ask the operator for one"
                        + (whole
                            ? ""
                            : ". Through a tunnel, use the node's own port, "
                                + head.local().getPort())));
    if (verified.monitoring() && !METRICS.matcher(head.target()).matches()) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN,
          "a monitoring token reads only /metrics; ask the operator for an analyst's token");
    }
    Optional<ClusterPolicy> policy = service.knownPolicy();
    if (policy.isEmpty() && !verified.caller().operator()) {
      throw Refusal.unavailable("this node has not joined its cluster yet");
    }
    policy.ifPresent(known -> known.checkToken(verified.caller(), verified.serial()));
    if (verified.hasExpiredBy(wallClock.instant())) {
      // The leader judges every expiry. Asking it now keeps an expired token's body off the heap.
      Futures.await(service.from(verified.origin()).admit());
    }
    return verified;
  }

  /** Also for a token that has expired, so that its client believes the refusal. */
  Optional<String> prove(RequestHandler.Head head, String challenge) {
    return genuine(head, nonce)
        .or(() -> genuine(head, BoundToken.NO_NONCE))
        .map(verified -> BoundToken.proof(verified.token(), head.local(), challenge));
  }

  Optional<RequestCipher> cipher(RequestHandler.Head head) {
    return genuine(head, nonce)
        .map(verified -> new RequestCipher(BoundToken.requestKey(verified.token(), head.token())));
  }

  /** Returns a code that {@link #redeem} exchanges for the request's token. */
  String invite(RequestHandler.Head head) {
    return signInCodes.issue(verify(head).token(), nanos.getAsLong());
  }

  AccessToken redeem(String code) {
    return signInCodes
        .redeem(code, nanos.getAsLong())
        .flatMap(tokens::check)
        .map(verified -> new AccessToken(verified.caller().analyst(), verified.token()))
        .orElseThrow(() ->
            unauthenticated("this link has been used or is too old; run `accrete console` again"));
  }

  private Optional<TokenSigner.Verified> genuine(RequestHandler.Head head, String boundTo) {
    return tokens.check(head.token(), token -> BoundToken.of(token, head.local(), boundTo));
  }

  private static Refusal unauthenticated(String why) {
    return new Refusal(Refusal.Kind.UNAUTHENTICATED, why);
  }
}
