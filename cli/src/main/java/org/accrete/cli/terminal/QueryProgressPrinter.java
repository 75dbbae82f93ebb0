package org.accrete.cli.terminal;

import java.util.function.Consumer;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;

/** Shows a query's progress. Changes of state and faults get lines that stay on the screen. */
public final class QueryProgressPrinter implements Consumer<QueryStatus> {
  private final Terminal terminal;
  private QueryState state = QueryState.RUNNING;
  private int recoveries;

  public QueryProgressPrinter(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public void accept(QueryStatus status) {
    for (; recoveries < status.recoveries().size(); recoveries++) {
      terminal.note("Fault: " + status.recoveries().get(recoveries).cause());
    }
    boolean briefQueue = status.state() == QueryState.QUEUED && status.seconds() < 1;
    if (status.state() == state || briefQueue) {
      terminal.progress(TextReports.headline(status).lines().findFirst().orElseThrow());
    } else {
      state = status.state();
      terminal.note(TextReports.headline(status));
    }
  }
}
