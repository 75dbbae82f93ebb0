package org.accrete.cli.command.query;

import java.util.List;
import java.util.Optional;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.Schema;

/**
 * Some of a relation's rows, which are its first if it is sorted.
 *
 * @param totalRows how many the relation has, counting each time a row that was loaded again
 */
public record RowPreview(
    String relation, List<Schema.Column> columns, long totalRows, List<List<String>> rows) {
  public static final int USUAL_ROWS = 20;

  public static RowPreview of(Client client, QueryStatus complete, String relation, int limit) {
    OutputInfo output = complete.outputs().get(relation);
    if (output == null) {
      throw CommandFailure.badInput(
          "query %s has no output %s, only: %s"
              .formatted(complete.id(), relation, String.join(", ", complete.outputs().keySet())));
    }
    return new RowPreview(
        relation, output.columns(), output.rows(), client.firstRows(complete, relation, limit));
  }

  /** Reads the rows where they are stored, so it is as quick for a billion as for ten. */
  public static Optional<RowPreview> ofStored(
      Client client, Terminal terminal, String dataset, String relation, int limit) {
    Optional<DatasetInfo.Stored> found =
        client.dataset(dataset).relations().stream()
            .filter(stored -> stored.name().equals(relation))
            .findFirst();
    found
        .map(DatasetInfo.Stored::staleReason)
        .ifPresent(why -> terminal.warn(relation + " is stale: " + why + "."));
    return found
        .map(_ -> client.firstRows(dataset, relation, limit))
        .map(page -> new RowPreview(relation, page.columns(), page.loadedRows(), page.rows()));
  }

  public String text() {
    if (columns.isEmpty()) {
      return relation + ": " + (totalRows > 0) + "\n";
    }
    TextTable table = new TextTable().row(columns.stream().map(Schema.Column::name).toArray());
    rows.forEach(
        row -> table.row(row.stream().map(value -> value.replaceAll("\\p{Cc}", "?")).toArray()));
    return table
        + "(%s: %s%s)\n"
            .formatted(
                relation,
                rows.size() < totalRows ? rows.size() + " of " : "",
                Units.plural(totalRows, "row"));
  }
}
