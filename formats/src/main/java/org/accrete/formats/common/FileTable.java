package org.accrete.formats.common;

import java.util.List;
import java.util.Map;
import org.accrete.core.columns.Type;

/**
 * Rows that a file holds, as one relation would read them.
 *
 * @param name the group or dataset that holds them; empty if they are all that the file has
 * @param options those that an {@code .input} needs, apart from the file's name and the columns
 * @param remarks sentences on what is left out, or must be decided
 */
public record FileTable(
    String name, List<Column> columns, Map<String, String> options, List<String> remarks) {
  /** Longer vectors are left out of a table. Any of their components can still be asked for. */
  public static final int MOST_COMPONENTS = 16;

  /**
   * One of the columns.
   *
   * @param source what chooses it in {@code columns}
   * @param isBoolean whether its format's reader could take it for a mask
   */
  public record Column(String name, String source, Type type, boolean isBoolean) {
    public Column(String name, String source, Type type) {
      this(name, source, type, false);
    }

    public Column(String name, Type type) {
      this(name, name, type);
    }
  }
}
