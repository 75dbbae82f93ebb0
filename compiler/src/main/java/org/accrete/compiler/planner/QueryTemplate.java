package org.accrete.compiler.planner;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Assertion;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/**
 * A query without the facts that come with it, and without the places in its text. Queries with
 * equal templates can share a {@link FusedPlan}.
 *
 * @param givenRows by relation, at least as many rows as it is given; none if it is given none
 */
public record QueryTemplate(Program program, Map<String, Integer> givenRows) {
  private static final SourcePosition NOWHERE = new SourcePosition("", 0, 0);

  /** Counts of rows are rounded up to twice a power of this. */
  private static final int SIZE_STEP = 8;

  /** A query, as its template and the rows that fill that in, by relation. */
  public record Instance(QueryTemplate template, Map<String, List<RowBlock>> given) {}

  public static Instance of(Program program, Map<String, List<RowBlock>> supplied) {
    Map<String, List<RowBlock>> given = new TreeMap<>(supplied);
    program.facts().stream()
        .collect(Collectors.groupingBy(Fact::relation))
        .forEach((name, facts) ->
            given.merge(
                name,
                List.of(Fact.block(program.relation(name), facts, new SymbolDictionary())),
                Lists::concat));
    given.values().removeIf(blocks -> blocks.stream().allMatch(block -> block.rows() == 0));
    Map<String, Integer> sizes = new TreeMap<>();
    given.forEach((name, blocks) ->
        sizes.put(name, roundedUp(blocks.stream().mapToLong(RowBlock::rows).sum())));
    return new Instance(new QueryTemplate(bare(program), sizes), given);
  }

  /**
   * Rows to plan with in place of the given ones. All that the planner proves from an input rests
   * on its bounds, on its being empty or one row, and on its having no more rows than it has. These
   * are at least two, and span every value, so what holds for them holds for any instance.
   */
  Map<String, List<RowBlock>> standIns() {
    Map<String, List<RowBlock>> blocks = new TreeMap<>();
    givenRows.forEach((name, rows) -> {
      List<Type> types = program.relation(name).types();
      SymbolDictionary symbols = new SymbolDictionary();
      long[][] columns =
          types.stream().map(type -> spanning(type, rows, symbols)).toArray(long[][]::new);
      blocks.put(name, List.of(new RowBlock(types, columns, rows, symbols)));
    });
    return blocks;
  }

  private static long[] spanning(Type type, int rows, SymbolDictionary symbols) {
    LongStream between = LongStream.range(1, rows - 1);
    return (switch (type) {
          case NUMBER -> LongStream.concat(LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), between);
          case UNSIGNED -> LongStream.concat(LongStream.of(0, -1), between);
          case FLOAT ->
              DoubleStream.concat(
                      DoubleStream.of(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY),
                      between.asDoubleStream())
                  .mapToLong(Double::doubleToLongBits);
          case SYMBOL -> LongStream.range(0, rows).map(row -> symbols.intern(Long.toString(row)));
        })
        .toArray();
  }

  private static int roundedUp(long rows) {
    int size = 2;
    while (size < rows) {
      size *= SIZE_STEP;
    }
    return size;
  }

  private static Program bare(Program program) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.number(), NOWHERE, "", rule.head(), rule.body()))
            .toList();
    return new Program(
        program.relations().stream().map(QueryTemplate::bare).toList(),
        rules,
        List.of(),
        program.strata().stream().map(each -> each.withRulesOf(rules)).toList(),
        List.of(),
        program.disabledPasses(),
        List.of());
  }

  private static Relation bare(Relation relation) {
    return new Relation(
        relation.name(),
        relation.columns(),
        relation.mark(),
        relation.inputs(),
        relation.outputs(),
        relation.printSize(),
        relation.assertion().map(_ -> new Assertion(NOWHERE, "")),
        relation.ordering());
  }
}
