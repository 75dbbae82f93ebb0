package org.accrete.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;

/**
 * What each node has found in a folder of its own.
 *
 * @param sources one for each of the nodes, in their order
 */
record EachNodeSources(
    ClusterConnection connection,
    LoadApi.ServerFiles files,
    List<ClusterStatus.Member> nodes,
    List<LoadApi.Source> sources) {

  /** Asks every node that the cluster has now. */
  static EachNodeSources find(ClusterConnection connection, LoadApi.ServerFiles files) {
    List<ClusterStatus.Member> nodes = connection.discoverNodes().nodes();
    for (ClusterStatus.Member node : nodes) {
      if (node.state() != ClusterStatus.State.UP) {
        throw new ClusterError(
            ErrorResponse.Kind.UNAVAILABLE,
            "node %s is not up, so its files cannot be read. If it is gone for good, move them to another node, and run `accrete cluster drain %<s`."
                .formatted(node.id()));
      }
    }
    LoadApi.Source[] sources = new LoadApi.Source[nodes.size()];
    ParallelJobs.forEach(
        nodes.size(),
        ParallelJobs.threads(),
        index ->
            sources[index] =
                ask(
                    connection.onlyTo(nodes.get(index).id()),
                    files,
                    new LoadApi.Share(index, nodes.size())));
    requireColumnsSomewhere(List.of(sources));
    return new EachNodeSources(connection, files, nodes, List.of(sources));
  }

  List<Schema> relations() {
    return Schema.of(
        RelationSchema.distinct(
            sources.stream()
                .flatMap(source -> source.relations().stream())
                .map(Schema::toRelationSchema)),
        Optional.empty());
  }

  /** The inputs of which no node has a file. */
  List<String> leftOut() {
    return sources.getFirst().leftOut().stream()
        .filter(name -> sources.stream().allMatch(source -> source.leftOut().contains(name)))
        .toList();
  }

  /** The nodes that have joined since these were asked. */
  List<String> newcomers() {
    List<String> asked = nodes.stream().map(ClusterStatus.Member::id).toList();
    return connection.discoverNodes().nodes().stream()
        .map(ClusterStatus.Member::id)
        .filter(node -> !asked.contains(node))
        .toList();
  }

  /** A machine that was added only for its capacity lacks the files, or even their folder. */
  boolean hasFiles(String node) {
    try {
      ask(connection.onlyTo(node), files, LoadApi.Share.WHOLE);
      return true;
    } catch (ClusterError error) {
      return switch (error.kind()) {
        case NOT_FOUND, FORBIDDEN -> false;
        default -> throw error;
      };
    }
  }

  private static LoadApi.Source ask(
      ClusterConnection node, LoadApi.ServerFiles files, LoadApi.Share share) {
    var own = new LoadApi.ServerFiles(files.schema(), files.folder(), null, share);
    return node.call(ApiRequest.post("sources/files", own).asCostly(), LoadApi.Source.class);
  }

  /** One node's chunks may all be empty. If no node's have the columns, those are misnamed. */
  private static void requireColumnsSomewhere(List<LoadApi.Source> sources) {
    List<Map<Integer, String>> lacking =
        sources.stream()
            .map(each ->
                Objects.requireNonNullElse(each.withoutColumns(), Map.<Integer, String>of()))
            .toList();
    for (Map<Integer, String> ofOneNode : lacking) {
      ofOneNode.forEach((directive, error) -> {
        if (!error.isEmpty() && lacking.stream().allMatch(each -> each.containsKey(directive))) {
          throw new ClusterError(ErrorResponse.Kind.INVALID, error);
        }
      });
    }
  }
}
