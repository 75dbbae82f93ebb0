package org.accrete.control.state;

import java.util.List;
import org.accrete.base.table.Part;

/** A committed table's files. */
public record Contents(long table, List<Part> parts) implements Entry {
  @Override
  public Key key() {
    return Key.of(Kind.CONTENTS, table);
  }
}
