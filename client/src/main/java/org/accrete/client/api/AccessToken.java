package org.accrete.client.api;

import org.jspecify.annotations.Nullable;

/** What {@code POST /api/v1/tokens} gives the operator to hand to an analyst. */
public record AccessToken(String analyst, String token) {

  /**
   * The request. A token with no {@code days} does not expire, and one for {@code monitoring} reads
   * only {@code /metrics}.
   */
  public record Request(String analyst, @Nullable Integer days, @Nullable Boolean monitoring) {
    public Request(String analyst, @Nullable Integer days) {
      this(analyst, days, null);
    }
  }

  /**
   * {@code POST /api/v1/tokens/revoke}: one token, or all that an analyst has been given so far.
   */
  public record Revoke(@Nullable String token, @Nullable String analyst) {}
}
