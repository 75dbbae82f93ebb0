package org.accrete.workloads.direct;

import org.accrete.base.columns.Digest;

/** What one output relation comes to: how many rows, and their {@link Digest}. */
public record Answer(long rows, long digest) {
  /** Adds up rows, each of which must come only once. */
  public static final class Tally {
    private long rows;
    private long digest;

    public void add(long... row) {
      rows++;
      digest += Digest.ofRow(row);
    }

    public Answer answer() {
      return new Answer(rows, digest);
    }
  }

  @Override
  public String toString() {
    return rows + " rows with digest " + Digest.format(digest);
  }
}
