package org.accrete.compiler.planner.logical;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Names a generated relation after a digest of its definition, so that two relations have the same
 * name only if they have the same rows and report the same errors. That makes it safe to find a
 * table by name, even one that was sealed under another plan of the query.
 */
public final class StructuralIdentity {
  private StructuralIdentity() {}

  /** The program with each generated relation renamed. Those that are defined alike become one. */
  public static LogicalProgram assign(LogicalProgram program) {
    Map<String, String> identities = new HashMap<>();
    UnaryOperator<String> renaming = name -> identities.getOrDefault(name, name);
    List<Definition> renamed = new ArrayList<>();
    for (LogicalProgram.Stratum stratum : program.allStrata()) {
      List<String> generated = stratum.names().stream().filter(RelationNames::isGenerated).toList();
      if (!generated.isEmpty()) {
        generated.forEach(name -> identities.put(name, "#" + generated.indexOf(name)));
        String structure =
            describe(stratum.definitions().stream().map(each -> each.renamed(renaming)).toList());
        generated.forEach(name ->
            identities.put(
                name, name(RelationNames.label(name), identities.get(name) + structure)));
      }
      stratum.definitions().forEach(each -> renamed.add(each.renamed(renaming)));
    }
    return new LogicalProgram(renamed, program.answers().stream().map(renaming).toList());
  }

  /** The name of a set that this one clause derives. */
  public static String of(String label, Clause clause) {
    return name(label, describe(clause));
  }

  public static String digest(String structure) {
    return UUID.nameUUIDFromBytes(structure.getBytes(UTF_8)).toString();
  }

  /** A text that is the same only for definitions that mean the same. */
  public static String describe(List<Definition> definitions) {
    return definitions.stream().map(StructuralIdentity::describe).collect(joining("\n"));
  }

  private static String name(String label, String structure) {
    return label + RelationNames.SUFFIX + digest(structure);
  }

  private static String describe(Definition definition) {
    return List.of(
            definition.name(),
            definition.types(),
            definition.merge(),
            definition.form(),
            definition.method(),
            definition.clauses().stream().map(StructuralIdentity::describe).sorted().toList())
        .toString();
  }

  /** An error is reported against the clause's rule, which is then part of what the clause does. */
  private static String describe(Clause clause) {
    return CanonicalForm.of(clause) + (clause.canFail() ? " of rule " + clause.rule() : "");
  }
}
