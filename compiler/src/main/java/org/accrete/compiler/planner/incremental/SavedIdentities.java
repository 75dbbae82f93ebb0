package org.accrete.compiler.planner.incremental;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.program.Program;

/**
 * Names relations so that a refresh finds what the same program derived before, however either run
 * was optimised. A program's own relation has the same meaning in every plan, so its name will do.
 * Any other is known by its definition in terms of those.
 */
public final class SavedIdentities {
  private SavedIdentities() {}

  /** By name, for each needed relation. */
  public static Map<String, String> of(LogicalProgram optimized, Program written) {
    Set<String> own =
        written.relations().stream().map(each -> each.name()).collect(Collectors.toSet());
    Map<String, String> identities = new HashMap<>();
    for (LogicalProgram.Stratum stratum : optimized.strata()) {
      List<String> names = stratum.names();
      names.forEach(
          name -> identities.put(name, own.contains(name) ? name : "#" + names.indexOf(name)));
      if (!own.containsAll(names)) {
        String structure =
            StructuralIdentity.describe(
                stratum.definitions().stream()
                    .map(each -> each.renamed(name -> identities.getOrDefault(name, name)))
                    .map(SavedIdentities::withoutPhysicalChoices)
                    .toList());
        Lists.without(names, own)
            .forEach(name ->
                identities.merge(name, StructuralIdentity.digest(structure), String::concat));
      }
    }
    return identities;
  }

  private static Definition withoutPhysicalChoices(Definition relation) {
    Definition free = relation.as(new Definition.Free());
    return relation.method() instanceof Definition.Components operator
        ? free.by(
            new Definition.Components(
                operator.links(), operator.seeds(), false, operator.absorbsIds(), 0))
        : free;
  }
}
