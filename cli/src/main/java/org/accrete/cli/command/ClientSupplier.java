package org.accrete.cli.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.accrete.client.Client;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;

/** Connects to the cluster if it turns out to be needed. */
@FunctionalInterface
public interface ClientSupplier {
  Client connect() throws IOException;

  default List<RelationSchema> relationsOf(String dataset) {
    try {
      return connect().dataset(dataset).relations().stream()
          .map(stored -> new Schema(stored.name(), stored.columns()).toRelationSchema())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
