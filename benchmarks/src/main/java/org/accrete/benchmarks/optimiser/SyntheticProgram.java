package org.accrete.benchmarks.optimiser;

import java.util.List;
import org.accrete.benchmarks.contention.FormulaRelation;
import org.accrete.core.rows.RowSource;

/**
 * The facts of an object-oriented program, for {@code call-graph.dl}. Each method has 16 variables,
 * and calls methods of its own package. Types, fields and signatures are few and shared by all
 * packages, so that a join on one of those alone is very large.
 */
final class SyntheticProgram {
  private static final long VARIABLES = 16;
  private static final long TYPES = 200;
  private static final long FIELDS = 12;

  /** A package has one type of each signature's, and this many methods. */
  private static final long PACKAGE = 16;

  private SyntheticProgram() {}

  static List<RowSource> relations(long methods) {
    long packages = methods / PACKAGE;
    long count = packages * PACKAGE;
    return List.of(
        FormulaRelation.of("entry method", packages / 2, row -> row * 2 * PACKAGE),
        FormulaRelation.of(
            "alloc variable object method",
            2 * count,
            row -> variable(row, 2, 1),
            row -> row,
            row -> row / 2),
        FormulaRelation.of(
            "move to from method",
            6 * count,
            row -> variable(row, 6, 2),
            row -> variable(row, 6, 3),
            row -> row / 6),
        FormulaRelation.of(
            "store base field from method",
            2 * count,
            row -> variable(row, 2, 4),
            row -> random(row, FIELDS),
            row -> variable(row, 2, 5),
            row -> row / 2),
        FormulaRelation.of(
            "load to base field method",
            2 * count,
            row -> variable(row, 2, 6),
            row -> variable(row, 2, 7),
            row -> random(~row, FIELDS),
            row -> row / 2),
        FormulaRelation.of(
            "call site base signature method",
            6 * count,
            row -> row,
            row -> variable(row, 6, 8),
            row -> random(row, PACKAGE),
            row -> row / 6),
        FormulaRelation.of(
            "actual site position variable",
            12 * count,
            row -> row / 2,
            row -> row % 2,
            row -> variable(row, 12, 9)),
        FormulaRelation.of(
            "formal method position variable",
            2 * count,
            row -> row / 2,
            row -> row % 2,
            row -> row / 2 * VARIABLES + 1 + row % 2),
        FormulaRelation.of("receiver method variable", count, row -> row, row -> row * VARIABLES),
        FormulaRelation.of(
            "class_of object class", 2 * count, row -> row, row -> row / 2 / PACKAGE),
        FormulaRelation.of(
            "dispatch class signature method",
            count,
            row -> row / PACKAGE,
            row -> row % PACKAGE,
            row -> row),
        FormulaRelation.of(
            "object_type object type", 2 * count, row -> row, row -> random(row, TYPES)),
        FormulaRelation.of(
            "variable_type variable type",
            count * VARIABLES,
            row -> row,
            row -> random(row, 4) == 0 ? random(~row, 4) : 0),
        FormulaRelation.of("field_type field type", FIELDS, row -> row, row -> row % 4),
        FormulaRelation.of(
            "subtype type parent",
            3 * TYPES,
            row -> row / 3,
            row -> row % 3 == 0 ? 0 : row % 3 == 1 ? row / 3 % 4 : row / 3));
  }

  /** Some variable of the method that has this statement. */
  private static long variable(long statement, long perMethod, long salt) {
    return statement / perMethod * VARIABLES + random(statement * 31 + salt, VARIABLES);
  }

  private static long random(long seed, long bound) {
    return BenchmarkData.random(seed, bound);
  }
}
