package org.accrete.control.state;

import org.accrete.language.plan.Table;

/** A finished table as the planner sees it. It goes with the {@link Contents}. */
public record Description(Table table) implements Entry {
  @Override
  public Key key() {
    return Key.of(Kind.DESCRIPTION, table.id());
  }
}
