package org.accrete.core.rows;

import org.accrete.core.wire.Tag;

/**
 * What a backup keeps of a relation's past, which neither its rows nor its recipe show.
 *
 * @param contradiction the change for which queries of it are refused, or an empty string
 */
public record RelationHistory(@Tag(1) RowOrigin origin, @Tag(2) String contradiction) {
  public static final RelationHistory UNRECORDED = new RelationHistory(RowOrigin.UNRECORDED, "");
}
