package org.accrete.compiler.why;

import java.util.Optional;

/**
 * Which derivations a {@link ProofQuery} looks among. The cheaper searches may miss them all, but
 * whatever any search finds is sound.
 *
 * @param linear whether a rule's recursive premises, but for the first, must be base rows. That is
 *     enough for a closure, whose instances are otherwise cubic in the length of a chain
 * @param rounds if not 0, recursions that merge are replayed for so many rounds, and a derivation
 *     may pass through superseded values. A value that rests on an earlier one of its key needs
 *     that
 * @param mostMatches of a count or an aggregate with more, only one is followed
 */
record ProofSearch(boolean linear, int rounds, int mostMatches) {
  static final ProofSearch FIRST = new ProofSearch(true, 0, 1000);
  static final int MOST_ROUNDS = 32_768;

  private static final int ROUNDS_GROWTH = 8;

  /** For a search that has found no derivation. */
  Optional<ProofSearch> wider() {
    int more = linear ? 0 : Math.max(1, rounds) * ROUNDS_GROWTH;
    return Optional.of(new ProofSearch(false, more, mostMatches)).filter(_ -> more <= MOST_ROUNDS);
  }

  /** For a search whose derivation is too large to read. */
  Optional<ProofSearch> briefer() {
    return Optional.of(new ProofSearch(linear, rounds, 1)).filter(_ -> mostMatches > 1);
  }
}
