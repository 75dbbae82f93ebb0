package org.accrete.server.consensus;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * Invariant: a coordinator writes entries of its own only in a term in which a majority elected it.
 *
 * <p>Ratis's election thread checks that it should go on, and acts later, without the server's lock
 * (RATIS-2761). If it is delayed until the next candidacy, it takes the lead in a term that another
 * may have won, or raises the term under a leader. So the votes are counted here too.
 */
final class ElectionGuard {
  private final NodeId self;
  private final RatisServer server;
  private final Set<NodeId> votes = new HashSet<>();
  private long termOfVotes;
  private volatile long electedTerm;

  ElectionGuard(NodeId self, RatisServer server) {
    this.self = self;
    this.server = server;
  }

  /** Ratis is about to be shown a vote for this coordinator. */
  synchronized void noteVote(NodeId voter, long term) {
    if (term > termOfVotes) {
      termOfVotes = term;
      votes.clear();
    }
    if (term == termOfVotes) {
      votes.add(voter);
    }
  }

  /** Throws unless this coordinator has won the current term. */
  synchronized void beginTerm() throws IOException {
    long term = server.term();
    noteVote(self, term);
    VoterConfiguration voters = server.configuration();
    // Nobody else can win while the group that is being left is this one alone.
    if (term != termOfVotes
        || !(voters.isMajority(votes) || voters.previous().equals(List.of(self)))) {
      throw new IOException("a late election took term " + term + " without its votes");
    }
    electedTerm = term;
  }

  void requireElected() throws IOException {
    if (server.term() != electedTerm) {
      throw new IOException("this coordinator was elected in an earlier term, " + electedTerm);
    }
  }
}
