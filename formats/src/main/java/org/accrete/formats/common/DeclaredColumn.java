package org.accrete.formats.common;

import org.accrete.core.columns.Type;

/**
 * The column of a relation that a file's values go into.
 *
 * @param passesNaN whether NaN is handed on, for the receiver to replace or to drop its row
 * @param wrapsUnsigned whether a {@code number} takes values of 2^63 and above, as the negative
 *     numbers with the same bits. Different ids then stay different.
 */
public record DeclaredColumn(Type type, boolean passesNaN, boolean wrapsUnsigned) {
  /** Takes only the values that the type holds. */
  public static DeclaredColumn strict(Type type) {
    return new DeclaredColumn(type, false, false);
  }
}
