package org.accrete.cli.command.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import org.accrete.cli.files.ProgramFile;
import org.accrete.client.Client;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.IssuedId;
import org.accrete.client.api.ProgramText;
import org.junit.jupiter.api.Test;

class QueryOptionsTest {
  @Test
  void aReplacementHasAnIdThatTheClusterIssued() {
    Client client =
        new Client(
            (_, _, _) -> HttpReply.json(new IssuedId("issued")),
            List.of("node"),
            Duration.ofMinutes(1));
    ProgramFile program = new ProgramFile(new ProgramText("q.dl", "?- edge(x)."));
    QueryOptions.Save save = new QueryOptions.Save("sky", true, () -> client);
    assertEquals(
        "issued", new QueryOptions().submission(program, List.of(), List.of(), save).requestId());
  }
}
