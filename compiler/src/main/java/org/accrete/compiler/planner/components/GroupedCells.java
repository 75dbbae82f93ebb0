package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;

/**
 * Labels the vertices of a {@link Flood} by sending each to its cell. Each cell's seed is then the
 * best of its vertices' seeds, and each vertex takes its cell's label.
 *
 * <p>That costs the same however many cells and machines there are. Once there are more machines
 * than a cell has vertices, no plan can do with less than one message for each vertex.
 */
final class GroupedCells {
  private GroupedCells() {}

  /** Defines the labels in terms of the cells' labels, and returns the problem of finding those. */
  static ComponentsProblem contract(Flood flood, FloodStages.Placement placement) {
    Worklist worklist = flood.worklist();
    ComponentsProblem problem = flood.problem();
    FloodStages stages = new FloodStages(problem);
    String members = membersOf(flood);
    worklist.defineLater(
        members,
        () -> {
          if (flood.needVertices()) {
            worklist.defineByPlan(members, stage -> stages.groupByCell(stage, flood, members));
          }
        });
    Clause seeds =
        seedsOfCells(problem, problem.seeds().isPresent() ? flood.tables().cells() : members);
    ComponentsProblem cells = problem.smaller(worklist, flood.defineLinksOfCells(), List.of(seeds));
    String ofCells = cells.labels().name();
    Optional<String> unlinked = flood.defineUnlinked();
    String labels = problem.labels().name();
    worklist.defineLater(
        labels,
        () -> {
          if (worklist.needAll(
              Lists.concat(List.of(members, ofCells), unlinked.stream().toList()))) {
            worklist.defineByPlan(
                labels,
                stage ->
                    stages.labelMembers(
                        stage,
                        worklist.known(ofCells).orElseThrow(),
                        worklist.known(members).orElseThrow(),
                        unlinked.flatMap(worklist::known),
                        placement));
          }
        });
    return cells;
  }

  /** Derives each cell's seeds, from a relation of vertices and their cells. */
  private static Clause seedsOfCells(ComponentsProblem problem, String members) {
    List<Register> vertex = Lists.plus(problem.keys().variables(), problem.vertex("vertex"));
    Register cell = problem.number("cell");
    Register label = problem.seeds().isPresent() ? problem.label() : vertex.getLast();
    Stream<Atom> body =
        Stream.concat(
            problem.seeds().map(seeds -> Atom.of(seeds, Lists.plus(vertex, label))).stream(),
            Stream.of(Atom.of(members, Lists.plus(vertex, cell))));
    return new Clause(
        Clause.NO_RULE,
        problem.variables(),
        Atom.of(problem.name("cell_seeds"), cell, label),
        body.<Goal>map(Goal.Match::new).toList());
  }

  static boolean hasBegun(Flood flood) {
    return flood.worklist().context().sealed().containsKey(membersOf(flood));
  }

  private static String membersOf(Flood flood) {
    return flood.problem().name("members");
  }
}
