package org.accrete.server.consensus;

/**
 * How many coordinators it takes to decide, when a disk may have gone back in time.
 *
 * <p>A coordinator cannot tell that its disk was rolled back, so after every start it is
 * <i>unproven</i>: it may have forgotten entries that it acknowledged and votes that it gave. It is
 * <i>proven</i> once it has applied an entry that was proposed after it started.
 *
 * <p>Invariant: a leader holds every committed entry, even if one disk among its voters was rolled
 * back. A committed entry reached a majority. A majority of proven voters shares a member with that
 * one, who remembers it. So does any group one larger than a majority, since it shares two.
 */
record Quorums(int coordinators) {

  int majority() {
    return coordinators / 2 + 1;
  }

  /** The votes, the candidate's among them, that elect it when some voters are unproven. */
  int unprovenVotes() {
    return Math.min(coordinators, majority() + 1);
  }

  /**
   * From how many others an unproven coordinator must hear their terms before it follows anyone:
   * enough to meet every majority that it may have been part of. Otherwise it could help a deposed
   * leader to commit, having forgotten that it voted for the next.
   */
  int witnesses() {
    return unprovenVotes() - 1;
  }
}
