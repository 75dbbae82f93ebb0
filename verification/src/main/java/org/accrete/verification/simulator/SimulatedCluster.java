package org.accrete.verification.simulator;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.control.port.NodeTuning;
import org.accrete.control.state.Catalogue;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.SimulatedDisk;
import org.accrete.verification.simulator.world.SimulatedLog;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;

/** The machines of one simulation, and what they share. */
final class SimulatedCluster implements AutoCloseable {
  final Timeline timeline;
  final ClusterShape shape;
  final LatencyModel latencies;
  final NodeTuning tuning;
  final SimulatedNetwork network;
  final SimulatedLog log;

  /** The first coordinators, whose addresses every node is started with. */
  final List<NodeId> coordinators;

  final List<SimulatedMachine> machines = new ArrayList<>();
  final Map<String, Long> counters = new TreeMap<>();

  /** What a node started from now on may hold before its memory is short. */
  long budgetBytes = Long.MAX_VALUE;

  /** What a node started from now on asks for. */
  int copies;

  /** Otherwise each process has a wall clock that is wrong by up to an hour. */
  boolean clocksAreRight;

  private final LogReader logReader = new LogReader();
  private final Arena mappings = Arena.ofConfined();

  SimulatedCluster(
      Timeline timeline,
      ClusterShape shape,
      LatencyModel latencies,
      NodeTuning tuning,
      SeededRandom random) {
    this.timeline = timeline;
    this.shape = shape;
    copies = shape.copies();
    this.latencies = latencies;
    this.tuning = tuning;
    network = new SimulatedNetwork(timeline, latencies, random.fork());

    for (int index = 0; index < shape.nodes(); index++) {
      add("host" + index / shape.nodesPerHost(), random);
    }
    coordinators =
        IntStream.range(0, shape.coordinators())
            .mapToObj(host -> machines.get(host * shape.nodesPerHost()).id)
            .toList();
    log = new SimulatedLog(timeline, latencies, random.fork(), network, coordinators);
  }

  /** A machine that has yet to be started. */
  SimulatedMachine add(String host, SeededRandom random) {
    NodeId id = new NodeId(host + ":" + (1 + onHost(host).size()));
    List<String> earlier = machines.stream().map(machine -> machine.host).distinct().toList();
    String rack = shape.rackOf(earlier.contains(host) ? earlier.indexOf(host) : earlier.size());
    machines.add(
        new SimulatedMachine(this, id, host, rack, new SimulatedDisk(mappings), random.fork()));
    return machines.getLast();
  }

  SimulatedMachine machine(NodeId id) {
    return machines.stream().filter(machine -> machine.id.equals(id)).findFirst().orElseThrow();
  }

  List<SimulatedMachine> onHost(String host) {
    return machines.stream().filter(machine -> machine.host.equals(host)).toList();
  }

  List<SimulatedMachine> alive() {
    return machines.stream().filter(machine -> machine.incarnation().isPresent()).toList();
  }

  /** What the coordinators have committed. To be read only. */
  Catalogue committedState() {
    return logReader.read(log.entries());
  }

  @Override
  public void close() {
    machines.forEach(SimulatedMachine::stop);
    mappings.close();
  }
}
