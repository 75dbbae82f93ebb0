package org.accrete.workloads.direct;

import org.accrete.core.columns.Digest;

/** What one output relation comes to: how many rows, and their {@link Digest}. */
public record OutputDigest(long rows, long digest) {
  /** Adds up rows, each of which must come only once. */
  public static final class Accumulator {
    private long rows;
    private long digest;

    public void add(long... row) {
      rows++;
      digest += Digest.ofRow(row);
    }

    public OutputDigest answer() {
      return new OutputDigest(rows, digest);
    }
  }

  /** Of these rows and others that are not among them. */
  public OutputDigest plus(OutputDigest other) {
    return new OutputDigest(rows + other.rows, digest + other.digest);
  }

  @Override
  public String toString() {
    return rows + " rows with digest " + Digest.format(digest);
  }
}
