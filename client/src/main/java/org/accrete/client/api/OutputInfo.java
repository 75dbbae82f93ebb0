package org.accrete.client.api;

import java.util.List;
import org.accrete.core.rows.IoDirective;

/**
 * One output relation. Its rows are read in pages, in any order and from any nodes: {@code GET
 * /api/v1/queries/ID/outputs/RELATION?from=ROW&limit=ROWS&format=block|text|json&snapshot=N}.
 *
 * @param digest independent of the rows' order
 * @param columns left out of listings
 * @param directives how the program wants it written; left out of listings
 */
public record OutputInfo(
    long rows, String digest, List<Schema.Column> columns, List<IoDirective> directives) {
  /**
   * The most rows in a page. A page of wide rows is shorter, but is empty only at the relation's
   * end.
   */
  public static final int PAGE_ROWS = 1 << 16;

  /** A page in JSON, with every value as a string, and whether it belongs to the final answer. */
  public record Page(boolean complete, List<List<String>> rows) {}
}
