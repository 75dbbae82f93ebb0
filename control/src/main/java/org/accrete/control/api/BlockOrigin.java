package org.accrete.control.api;

/**
 * Which of its input's splits a block came from. Rows that are near each other in the input are
 * often related, so blocks of neighbouring splits are kept in one partition.
 */
public record BlockOrigin(int split, int splits) {
  public static final BlockOrigin UNKNOWN = new BlockOrigin(0, 1);
}
