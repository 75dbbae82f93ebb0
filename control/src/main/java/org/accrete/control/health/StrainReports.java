package org.accrete.control.health;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.HealthMessage.Strain;
import org.accrete.control.state.ClusterView;
import org.accrete.core.env.NodeId;

/** What the nodes have lately been waiting for. It only says whom to test. */
final class StrainReports {
  private static final int KEPT_SAMPLES = 3;

  /** How many times the median slowdown makes a suspect. */
  private static final double LEAST_EXCESS = 2;

  /** Among three nodes, a slow link counts only twice as much against its node as the others. */
  private static final double LEAST_EXCESS_OF_LINKS = 1.5;

  private static final int ENDS_OF_A_LINK = 2;

  private record Report(Strain strain, long atNanos) {}

  private final Map<NodeId, Report> latest = new TreeMap<>();

  void add(NodeId from, Strain strain, long now) {
    latest.put(from, new Report(strain, now));
  }

  /** The healthy nodes that seem slower than most, with their slowdowns. */
  Map<NodeId, Double> suspects(Resource resource, ClusterView view, long now) {
    long keptNanos = KEPT_SAMPLES * HealthMonitor.sampleNanos(view);
    latest.values().removeIf(report -> now - report.atNanos() > keptNanos);
    Map<NodeId, Double> slowdowns = resource == Resource.LINK ? ofLinks(view) : own(resource, view);
    // Starved processors make every disk seem as slow as they are.
    double least =
        resource == Resource.LINK
            ? LEAST_EXCESS_OF_LINKS
                * ranked(slowdowns, Math.max(ENDS_OF_A_LINK, view.live().size() / 2))
            : LEAST_EXCESS
                * Math.max(median(slowdowns, view), median(own(Resource.PROCESSOR, view), view));
    slowdowns.values().removeIf(slowdown -> slowdown < least);
    return slowdowns;
  }

  /** For each node, the other end of its slowest link, in either direction. */
  Map<NodeId, NodeId> worstPeers() {
    Map<NodeId, Double> worst = new HashMap<>();
    Map<NodeId, NodeId> peers = new HashMap<>();
    latest.forEach((from, report) ->
        report
            .strain()
            .slowLinks()
            .forEach((to, slowdown) -> {
              for (NodeId end : List.of(from, to)) {
                if (slowdown > worst.getOrDefault(end, 0.0)) {
                  worst.put(end, slowdown);
                  peers.put(end, end.equals(from) ? to : from);
                }
              }
            }));
    return peers;
  }

  private Map<NodeId, Double> own(Resource resource, ClusterView view) {
    Map<NodeId, Double> slowdowns = new TreeMap<>();
    latest.forEach((node, report) ->
        slowdowns.put(node, report.strain().slowdowns().getOrDefault(resource, 1.0)));
    slowdowns.keySet().removeIf(node -> !view.isWell(node));
    return slowdowns;
  }

  /** A slow link counts against both of its ends, unless their starved processors explain it. */
  private Map<NodeId, Double> ofLinks(ClusterView view) {
    Map<NodeId, Double> starved = own(Resource.PROCESSOR, view);
    Map<NodeId, Double> slowdowns = new TreeMap<>();
    latest.forEach((from, report) ->
        report
            .strain()
            .slowLinks()
            .forEach((to, slowdown) -> {
              double explained = starved.getOrDefault(from, 1.0) + starved.getOrDefault(to, 1.0);
              if (slowdown > explained && view.isWell(from) && view.isWell(to)) {
                slowdowns.merge(from, slowdown, Double::sum);
                slowdowns.merge(to, slowdown, Double::sum);
              }
            }));
    return slowdowns;
  }

  private static double median(Map<NodeId, Double> slowdowns, ClusterView view) {
    return ranked(slowdowns, view.live().size() / 2);
  }

  /** The greatest slowdown after so many greater ones. */
  private static double ranked(Map<NodeId, Double> slowdowns, int greater) {
    return slowdowns.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(greater)
        .findFirst()
        .orElse(1.0);
  }
}
