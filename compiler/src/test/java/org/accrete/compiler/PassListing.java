package org.accrete.compiler;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.ProgramPrinter;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.TableImage;

/** Shows a program before and after one pass, having run the passes that come before it. */
final class PassListing {
  /** Every program may read these. Only {@code pick} and {@code picks} count as small. */
  private static final String INPUTS =
      """
      .decl edge(from: number, to: number, weight: number)
      .decl member(particle: number, snapshot: number, halo: number)
      .decl pick, picks(id: number)
      .input edge, member, pick, picks
      """;

  private static final int ROWS = 64_000;
  private static final PlannerThresholds THRESHOLDS =
      new PlannerThresholds(0, 2_000, 0, 100, 1_000, Long.MAX_VALUE);

  private static final Map<String, List<Table>> TABLES =
      Map.of(
          "edge", table(1, ROWS, row -> row / 4, row -> row * 7919 % 20_000, row -> row % 10),
          "member",
              table(2, ROWS, row -> row / 64, row -> row % 64, row -> row / 1280 * 64 + row % 64),
          "pick", table(3, 2, row -> row),
          "picks", table(4, 100, row -> row));

  private PassListing() {}

  static String of(String pass, String text) {
    Program program = Compiler.compile(pass, text + INPUTS);
    PlanningContext context =
        new PlanningContext(
            4, 1, TABLES, Map.of(), Map.of(), Set.of(), List.of(), Map.of(), 0, THRESHOLDS);
    List<String> answers = program.outputs().stream().map(Relation::name).toList();
    ProgramLowering.Lowered lowered = ProgramLowering.lower(program, answers, context);
    int position = Optimizer.PASSES.stream().map(Pass::name).toList().indexOf(pass);
    Optimizer.Result result =
        Optimizer.optimize(
            lowered.program(), lowered.statistics(), Optimizer.PASSES.subList(0, position + 1));
    Optimizer.Application last = result.applications().getLast();
    ProgramPrinter printer = new ProgramPrinter(lowered.statistics()::arity);
    String before = printer.print(last.before());
    String after = printer.print(last.after());
    return text.strip().lines().findFirst().orElseThrow()
        + ("\nbefore:\n" + before.indent(2))
        + (after.equals(before) ? "unchanged" : "after:\n" + after.indent(2).stripTrailing())
        + (result.rulesToCheck().isEmpty() ? "" : "\nrules to check: " + result.rulesToCheck());
  }

  private static List<Table> table(long id, int rows, LongUnaryOperator... columns) {
    List<Type> types = Collections.nCopies(columns.length, Type.NUMBER);
    long[][] values =
        Arrays.stream(columns)
            .map(each -> LongStream.range(0, rows).map(each).toArray())
            .toArray(long[][]::new);
    try (TableImage image =
        TableImage.unordered(
            new RowBlock(types, values, rows, new SymbolDictionary()), new NativeMemory())) {
      return List.of(new Table(id, types, new Route.Anywhere(), List.of(), image.statistics()));
    }
  }
}
