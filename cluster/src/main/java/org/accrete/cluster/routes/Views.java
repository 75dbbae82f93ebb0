package org.accrete.cluster.routes;

import java.util.List;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Problem;
import org.accrete.cluster.api.Schema;
import org.accrete.control.api.ClusterStatus.NodeStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.language.program.Diagnostic;
import org.accrete.language.program.Position;
import org.accrete.language.program.ProgramError;

/** The control plane's records as the API shows them. */
final class Views {
  private Views() {}

  static ClusterStatus cluster(org.accrete.control.api.ClusterStatus status, Site site) {
    List<ClusterStatus.Member> nodes = status.nodes().stream().map(Views::member).toList();
    long up = nodes.stream().filter(node -> node.state() == ClusterStatus.State.UP).count();
    return new ClusterStatus(
        site.url(),
        status.epoch(),
        up >= (status.partitions() > 0 ? 1 : Math.max(1, site.expectedNodes())),
        status.partitions(),
        status.underReplicated(),
        status.moving(),
        status.redundant(),
        nodes);
  }

  static Dataset dataset(DatasetStatus status) {
    return new Dataset(
        status.name(),
        status.owner(),
        status.relations().stream().map(Views::stored).toList(),
        status.indexes(),
        status.indexBytes());
  }

  static Problem problem(ProgramError error) {
    return new Problem(
        Problem.Kind.INVALID,
        String.valueOf(error.getMessage()),
        error.diagnostics().stream().map(Views::diagnostic).toList());
  }

  private static Problem.Diagnostic diagnostic(Diagnostic found) {
    Position at = found.position();
    return new Problem.Diagnostic(
        at.line(), at.column(), found.length(), found.message(), found.remedy());
  }

  private static Dataset.Stored stored(DatasetStatus.Relation relation) {
    Schema schema = Schema.of(relation.heading());
    return new Dataset.Stored(schema.name(), schema.columns(), relation.rows(), relation.bytes());
  }

  private static ClusterStatus.Member member(NodeStatus node) {
    return new ClusterStatus.Member(
        node.id().address(),
        node.host(),
        node.pid(),
        node.dataDirectory(),
        ClusterStatus.State.valueOf(node.state().name()),
        node.coordinator(),
        node.leader(),
        node.draining(),
        node.workers(),
        node.owned().size(),
        node.owned(),
        node.held());
  }
}
