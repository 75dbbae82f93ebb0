package org.accrete.control.state;

/** One record of the replicated state. These bytes are kept on disk, so add new cases last. */
public sealed interface Entry
    permits Epoch,
        Counters,
        Member,
        Seats,
        Contents,
        Stage,
        Load,
        Block,
        Description,
        Dataset,
        Kept,
        Submission,
        Work,
        History,
        Ending,
        Showing,
        Shown,
        Receipt {

  /** Putting an entry replaces the one with the same key. */
  Key key();
}
