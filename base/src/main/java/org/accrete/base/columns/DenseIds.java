package org.accrete.base.columns;

/**
 * A trial of dense ids, for at most 32 partitions. An id is a row in a partition, that partition,
 * and whichever last eight bits make it hash there, so routing and tables need no change. The
 * generator hands such ids out for nothing; with any other keys the answers are wrong.
 */
public final class DenseIds {
  public static final int PARTITIONS = Integer.getInteger("accrete.trial.dense", 0);

  /** Whether stores, and senders, keep plain arrays in place of hash tables. */
  public static final boolean STORES = Boolean.getBoolean("accrete.trial.dense.stores");

  public static final boolean SENDERS = Boolean.getBoolean("accrete.trial.dense.senders");

  private DenseIds() {}

  /** The id of one of {@code 2^scale} vertices. */
  public static long of(long vertex, int scale) {
    long mask = (1L << scale) - 1;
    long number = vertex * 0x9E3779B1L & mask;
    number = (number ^ number >>> scale / 2) * 0x85EBCA6BL & mask;
    number ^= number >>> scale / 2;
    long stem = number / PARTITIONS << 13 | number % PARTITIONS << 8;
    for (long id = stem; id < stem + 256; id++) {
      if (Hashing.partition(Hashing.extend(Hashing.SEED, id), PARTITIONS) == number % PARTITIONS) {
        return id;
      }
    }
    return of(vertex + 1, scale);
  }

  public static int row(long id) {
    return (int) (id >>> 13);
  }

  public static int vertex(long id) {
    return (int) (id >>> 8);
  }
}
