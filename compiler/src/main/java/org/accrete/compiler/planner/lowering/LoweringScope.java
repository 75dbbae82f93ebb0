package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store.Merge;

/**
 * Where the relations that are made up for one stratum, or one audit, are named and defined.
 *
 * <p>An aggregate may need to be told its groups. If they come only from the recursion that reads
 * it, the stratum is evaluated in rounds, each knowing the groups that the last one asked for.
 */
public final class LoweringScope {
  private final Worklist worklist;
  private final String prefix;
  private final List<String> recursive;
  private final int round;
  private final List<String> demands = new ArrayList<>();
  private int names;

  /** The recursive relations are those whose rows are not known while the rules are lowered. */
  public LoweringScope(Worklist worklist, String prefix, List<String> recursive, int round) {
    this.worklist = worklist;
    this.prefix = prefix;
    this.recursive = recursive;
    this.round = round;
  }

  public Worklist worklist() {
    return worklist;
  }

  public String name(String purpose) {
    return inRound(prefix + "." + purpose + names++, round);
  }

  public String define(Definition definition) {
    return worklist.define(definition);
  }

  boolean isRecursive(Goal goal) {
    return goal.relation().filter(recursive::contains).isPresent();
  }

  /** Defines the groups that this round asks for, and names those that the last one did. */
  String demand(List<Type> types, Function<String, Clause> asking) {
    String name = prefix + ".demand" + demands.size();
    demands.add(name);
    define(Definition.of(Merge.SET, List.of(asking.apply(inRound(name, round + 1)))).stored());
    if (round == 0) {
      define(new Definition(name, types, Merge.SET, new Definition.Free(), List.of()));
    }
    return inRound(name, round);
  }

  /** The relations of groups, by their names before the first round. */
  public List<String> demands() {
    return demands;
  }

  public static String inRound(String name, int round) {
    return round == 0 ? name : name + "@" + round;
  }
}
