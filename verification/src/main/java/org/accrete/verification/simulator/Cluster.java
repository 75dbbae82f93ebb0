package org.accrete.verification.simulator;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.base.world.NodeId;
import org.accrete.control.port.Tuning;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.world.Pace;
import org.accrete.verification.simulator.world.SimulatedDisk;
import org.accrete.verification.simulator.world.SimulatedLog;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;

/** The machines of one simulation, and what they share. */
final class Cluster implements AutoCloseable {
  final Timeline timeline;
  final Layout layout;
  final Pace pace;
  final Tuning tuning;
  final SimulatedNetwork network;
  final SimulatedLog log;
  final List<NodeId> coordinators;
  final List<Machine> machines = new ArrayList<>();
  final Map<String, Long> tally = new TreeMap<>();

  /** What a node started from now on may hold before its memory is short. */
  long budgetBytes = Long.MAX_VALUE;

  private final Arena mappings = Arena.ofConfined();

  Cluster(Timeline timeline, Layout layout, Pace pace, Tuning tuning, Dice dice) {
    this.timeline = timeline;
    this.layout = layout;
    this.pace = pace;
    this.tuning = tuning;
    network = new SimulatedNetwork(timeline, pace, dice.fork());
    log = new SimulatedLog(timeline, pace, dice.fork(), network, layout.coordinators());
    for (int index = 0; index < layout.nodes(); index++) {
      add("host" + index / layout.nodesPerHost(), dice);
    }
    coordinators =
        IntStream.range(0, layout.coordinators())
            .mapToObj(host -> machines.get(host * layout.nodesPerHost()).id)
            .toList();
  }

  /** A machine that has yet to be started. */
  Machine add(String host, Dice dice) {
    NodeId id = new NodeId(host + ":" + (1 + onHost(host).size()));
    machines.add(new Machine(this, id, host, new SimulatedDisk(mappings), dice.fork()));
    return machines.getLast();
  }

  Machine machine(NodeId id) {
    return machines.stream().filter(machine -> machine.id.equals(id)).findFirst().orElseThrow();
  }

  List<Machine> onHost(String host) {
    return machines.stream().filter(machine -> machine.host.equals(host)).toList();
  }

  List<Machine> alive() {
    return machines.stream().filter(machine -> machine.life().isPresent()).toList();
  }

  @Override
  public void close() {
    machines.forEach(Machine::stop);
    mappings.close();
  }
}
