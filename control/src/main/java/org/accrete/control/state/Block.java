package org.accrete.control.state;

import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;

/** A durable part of an open load. Its ordinal is the client's block number. */
public record Block(Part part, Statistics statistics) implements Entry {
  @Override
  public Key key() {
    return new Key(Kind.BLOCK, part.table(), Integer.toString(part.ordinal()));
  }
}
