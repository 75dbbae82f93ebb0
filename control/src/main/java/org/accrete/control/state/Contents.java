package org.accrete.control.state;

import java.util.List;
import org.accrete.base.table.Part;

/** A table's files. Only while its load is open can it gain more. */
public record Contents(long table, List<Part> parts) implements Entry {
  @Override
  public Key key() {
    return Key.of(Kind.CONTENTS, table);
  }
}
