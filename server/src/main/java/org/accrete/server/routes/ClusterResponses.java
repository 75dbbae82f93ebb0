package org.accrete.server.routes;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.Schema;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.control.api.ClusterReport.NodeStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.Sickness;
import org.accrete.core.usage.ResourceUsage;

/** The control plane's records as the API shows them. */
final class ClusterResponses {
  private ClusterResponses() {}

  static ClusterStatus cluster(org.accrete.control.api.ClusterReport status, LocalNode localNode) {
    List<ClusterStatus.Member> nodes =
        status.nodes().stream()
            .map(node -> member(node, localNode.addresses().addressOf(node.id())))
            .toList();
    return new ClusterStatus(
        localNode.url(),
        status.epoch(),
        isReady(nodes, status.partitions() > 0 ? 1 : Math.max(1, localNode.expectedNodes())),
        status.partitions(),
        status.underReplicated(),
        status.moving(),
        status.redundant(),
        status.copies().wanted(),
        status.copies().possible(),
        nodes,
        status.coordination().clusterId(),
        status.degraded(),
        status.coordination().coordinators(),
        status.coordination().voting(),
        status.copies().lost().stream()
            .map(each -> new ClusterStatus.LostRelation(each.dataset(), each.relation()))
            .toList(),
        status.warnings(),
        status.redundancyWarning().orElse(null));
  }

  /** A node that joined and was then lost counts, unless most of the expected ones are away. */
  private static boolean isReady(List<ClusterStatus.Member> nodes, int expected) {
    long up = nodes.stream().filter(node -> node.state() == ClusterStatus.State.UP).count();
    long lost = nodes.stream().filter(node -> node.state() == ClusterStatus.State.DOWN).count();
    return up + lost >= expected && 2 * up > expected;
  }

  static DatasetInfo dataset(DatasetStatus status) {
    Optional<ResourceUsage> cost = status.load().map(LoadStatus::resources);
    return new DatasetInfo(
        status.name(),
        status.owner(),
        Long.toString(status.version()),
        status.relations().stream().map(ClusterResponses::stored).toList(),
        status.indexes(),
        status.indexBytes(),
        status.simulation().orElse(null),
        status.tags().stream().map(ClusterResponses::tag).toList(),
        status.load().map(load -> Long.toString(load.id())).orElse(null),
        cost.map(ResourceUsage::networkBytes).orElse(null),
        cost.map(ResourceUsage::diskBytes).orElse(null),
        cost.map(ResourceUsage::cpuSeconds).orElse(null));
  }

  private static DatasetInfo.Tag tag(DatasetStatus.TagStatus tag) {
    return new DatasetInfo.Tag(
        tag.name(),
        Long.toString(tag.version()),
        Instant.ofEpochSecond(tag.tagging().wallMillis() / 1000).toString(),
        tag.extraBytes());
  }

  static ErrorResponse problem(ProgramError error) {
    return new ErrorResponse(
        ErrorResponse.Kind.INVALID,
        String.valueOf(error.getMessage()),
        diagnostics(error.diagnostics()));
  }

  static List<ErrorResponse.Diagnostic> diagnostics(List<Diagnostic> found) {
    return found.stream().map(ClusterResponses::diagnostic).toList();
  }

  private static ErrorResponse.Diagnostic diagnostic(Diagnostic found) {
    SourcePosition at = found.position();
    return new ErrorResponse.Diagnostic(
        at.file(),
        at.line(),
        at.column(),
        found.length(),
        found.message(),
        found.remedy(),
        found.render());
  }

  private static DatasetInfo.Stored stored(DatasetStatus.Relation relation) {
    Schema schema = Schema.of(relation.schema());
    return new DatasetInfo.Stored(
        schema.name(),
        schema.columns(),
        relation.rows(),
        relation.exact(),
        relation.loadedRows(),
        relation.bytes(),
        Long.toString(relation.provenance().created()),
        Long.toString(relation.provenance().version()),
        relation.provenance().saved(),
        relation.provenance().staleness().isPresent(),
        relation.provenance().staleness().orElse(null),
        relation.layout().key(),
        relation.layout().segments(),
        relation.provenance().lost(),
        relation.provenance().origin());
  }

  private static ClusterStatus.Member member(NodeStatus node, String address) {
    return new ClusterStatus.Member(
        address,
        node.id().address(),
        node.host(),
        node.rack().isEmpty() ? null : node.rack(),
        node.pid(),
        node.dataDirectory(),
        ClusterStatus.State.valueOf(node.state().name()),
        node.coordinator(),
        node.leader(),
        node.draining(),
        node.workers(),
        node.owned().size(),
        node.owned(),
        node.held(),
        node.sickness()
            .map(found -> ClusterStatus.Resource.valueOf(found.resource().name()))
            .orElse(null),
        node.sickness().map(Sickness::reason).orElse(null));
  }
}
