package org.accrete.verification.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;

/** The files of parts as they lie on the disks, whatever the cluster believes. */
public final class PartCopies {
  private final SimulatedCluster cluster;

  PartCopies(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** The parts of every data set. */
  public List<Part> stored() {
    Catalogue state = cluster.committedState();
    return state.all(DatasetEntry.class).stream()
        .flatMap(dataset -> dataset.tables().stream())
        .flatMap(table -> state.parts(table).stream())
        .toList();
  }

  /** How many live hosts have a file of the part. */
  public long hosts(Part part) {
    return count(part, machine -> machine.host);
  }

  /** The live nodes that have a file of the part. */
  public List<NodeId> nodes(Part part) {
    return cluster.alive().stream()
        .filter(machine -> has(machine, part))
        .map(machine -> machine.id)
        .toList();
  }

  public long racks(Part part) {
    return count(part, machine -> machine.rack);
  }

  /** Zeroes the node's files of every data set, which no parity can mend, and does not tell it. */
  public void overwrite(NodeId node) {
    SimulatedMachine machine = cluster.machine(node);
    try {
      for (Part part : stored()) {
        if (has(machine, part)) {
          machine.disk.write(
              PartFiles.name(part), 0, MemorySegment.ofArray(new byte[(int) part.bytes()]));
          machine.disk.delete(PartFiles.parityOf(PartFiles.name(part)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether any disk has the file of such a part. */
  public boolean anyMatch(Predicate<Part> chosen) {
    return cluster.alive().stream()
        .flatMap(machine -> machine.disk.names().stream())
        .anyMatch(name -> PartFiles.partNamed(name).filter(chosen).isPresent());
  }

  /** Deletes the files of the chosen parts from every disk, and tells no node. */
  public void delete(Predicate<Part> chosen) {
    for (SimulatedMachine machine : cluster.alive()) {
      List.copyOf(machine.disk.names()).stream()
          .filter(name -> PartFiles.partNamed(name).filter(chosen).isPresent())
          .forEach(machine.disk::delete);
    }
  }

  private long count(Part part, Function<SimulatedMachine, String> label) {
    return cluster.alive().stream()
        .filter(machine -> has(machine, part))
        .map(label)
        .distinct()
        .count();
  }

  private static boolean has(SimulatedMachine machine, Part part) {
    return machine.disk.names().contains(PartFiles.name(part));
  }
}
