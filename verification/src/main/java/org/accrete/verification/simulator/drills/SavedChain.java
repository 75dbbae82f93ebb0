package org.accrete.verification.simulator.drills;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;

/** Programs that are saved one upon another in a drill's data set of edges. */
final class SavedChain {
  private final DrillCluster cluster;
  private final List<String> programs;
  private final List<List<Value>> edges;
  private final long first;
  private final String dataset;
  private int requests;

  SavedChain(DrillCluster cluster, List<List<Value>> loaded, List<String> programs) {
    this.cluster = cluster;
    this.programs = programs;
    edges = new ArrayList<>(loaded);
    first = cluster.submitClustered(DrillPrograms.over(loaded, ".printsize edge"), "from");
    dataset = cluster.finish(first).dataset().orElseThrow();
    for (String program : programs) {
      var request =
          new QueryRequest(
              "save" + ++requests,
              Example.FILE,
              program,
              Optional.of(dataset),
              Map.of(),
              Optional.of(dataset),
              0,
              0);
      cluster.awaitEnd(cluster.ask(service -> service.submit(Caller.OPERATOR, request)).id());
    }
  }

  void append(List<List<Value>> more) {
    cluster.appendUnder(first, "edge", more);
    edges.addAll(more);
  }

  long beginRefresh() {
    String requestId = "refresh" + ++requests;
    return cluster.ask(service -> service.refresh(Caller.OPERATOR, requestId, dataset)).id();
  }

  RefreshReport await(long refresh) {
    for (int minutes = 0; minutes < 20; minutes++) {
      RefreshReport status =
          cluster.ask(service -> service.awaitRefresh(refresh, Duration.ofMinutes(1)));
      if (status.state() == QueryState.COMPLETE) {
        for (QueryReport query : status.queries()) {
          if (query.state() != QueryState.COMPLETE) {
            throw new AssertionError("a query of a refresh failed: " + query.reason());
          }
        }
        return status;
      } else if (status.state().ended()) {
        throw new AssertionError("a refresh failed: " + status.reason());
      }
    }
    throw new AssertionError("still waiting for a refresh");
  }

  /** Has a query read each saved relation, which must be what the reference derives now. */
  void check() {
    Map<String, List<List<Value>>> rows = new HashMap<>(Map.of("edge", List.copyOf(edges)));
    StringBuilder reading = new StringBuilder();
    for (String program : programs) {
      Map<String, List<List<Value>>> read = new HashMap<>(rows);
      read.keySet().removeIf(name -> Compiler.compile(Example.FILE, program).find(name).isEmpty());
      Example fresh = Example.of(program, read, ExampleSize.COMPONENTS);
      ((Outcome.Fixpoint) fresh.expected())
          .relations()
          .forEach((name, all) -> rows.put(name, List.copyOf(all)));
      for (Relation output : fresh.program().outputs()) {
        String columns =
            output.columns().stream()
                .map(each -> each.name() + ": number")
                .collect(Collectors.joining(", "));
        reading.append(
            ".decl %1$s(%2$s) .input %1$s .output %1$s\n".formatted(output.name(), columns));
      }
    }
    rows.remove("edge");
    cluster.finish(
        cluster.submitOver(first, Example.of(reading.toString(), rows, ExampleSize.COMPONENTS)));
  }

  DatasetEntry dataset() {
    return cluster.state().find(DatasetEntry.class, dataset).orElseThrow();
  }
}
