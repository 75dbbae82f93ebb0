package org.accrete.compiler.planner;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.analysis.ExpensiveShapes;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.ExpressionPrinter;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/** Writes a stage out for people: its stores, and then each pipeline a step to a line. */
final class StagePrinter {
  private final Program program;
  private final StageBuilder stage;
  private final StagePlan plan;
  private List<String> names = List.of();

  StagePrinter(Program program, StageBuilder stage) {
    this.program = program;
    this.stage = stage;
    this.plan = stage.plan();
  }

  /** A relation that was loaded in several pieces has the same pipeline for each, shown once. */
  String render() {
    StringBuilder text = new StringBuilder(plan.title());
    text.append(plan.recursive() ? " (a recursive stratum)\n" : "\n");
    for (int store = 0; store < plan.stores().size(); store++) {
      String rows = ExpensiveShapes.approximately((double) stage.expectedRows(store));
      text.append("  %s; about %s rows\n".formatted(describe(plan.stores().get(store)), rows));
    }
    IntStream.range(0, plan.pipelines().size())
        .mapToObj(this::describePipeline)
        .distinct()
        .forEach(text::append);
    return text.toString();
  }

  private String describePipeline(int index) {
    Pipeline pipeline = plan.pipelines().get(index);
    names = stage.names(index).registers();
    StringBuilder text = new StringBuilder("  ");
    if (pipeline.rule() != Clause.NO_RULE) {
      Rule rule = program.rules().get(pipeline.rule());
      text.append("line %d: %s\n    ".formatted(rule.position().line(), rule.text()));
    }
    text.append(describe(pipeline.source(), stage.names(index).scanned()));
    pipeline.steps().forEach(step -> text.append("\n    ").append(describe(step)));
    return text.append('\n').toString();
  }

  private static String describe(Store store) {
    String fate = store.seal().map(StagePrinter::describe).orElse("");
    return "store %s: %s, %s%s"
        .formatted(
            store.name(),
            lowerCase(store.merge()),
            describe(store.route(), column -> "column " + (column + 1)),
            fate);
  }

  private static String describe(Seal seal) {
    String reduced =
        seal.reduction()
            .map(each -> ", %s %s".formatted(lowerCase(each.phase()), lowerCase(each.function())))
            .orElse("");
    return reduced + (seal.role() instanceof Seal.Cached ? ", kept for later queries" : "");
  }

  private static String describe(Route route, IntFunction<String> name) {
    Function<List<Integer>, String> list =
        positions -> positions.stream().map(name::apply).collect(joining(", "));
    return switch (route) {
      case Route.Hashed(var key) -> key.isEmpty() ? "in one partition" : "by " + list.apply(key);
      case Route.Sliced(var key, var hubs, _) ->
          "by %s, with %d sliced as hubs".formatted(list.apply(key), hubs.size());
      case Route.Everywhere _ -> "to every partition";
      case Route.Anywhere _ -> "in place";
    };
  }

  private String describe(Source source, String scanned) {
    String bound = "(" + bound(source.bindings()) + ")";
    return switch (source) {
      case Source.Scan(_, boolean keysOnly, _) ->
          (keysOnly ? "scan the keys of " : "scan ") + scanned + bound;
      case Source.Fired(int store, _) -> "fire " + storeName(store) + bound;
      case Source.Centres _ -> "choose centres among the keys of " + scanned + ", giving " + bound;
      case Source.Cells _, Source.Contacts _ ->
          "scan "
              + scanned
              + bound
              + source
                  .relabelling()
                  .map(each ->
                      each.labels().isPresent()
                          ? ", with broadcast labels"
                          : ", with broadcast contacts")
                  .orElse("");
      case Source.Literal _ -> source.bindings().isEmpty() ? "once" : "read facts" + bound;
    };
  }

  private String describe(Step step) {
    return switch (step) {
      case Step.Probe(long table, var key, var bindings) ->
          join(stage.inputName(table), key, bindings);
      case Step.ProbeStore(int store, _, var key, var bindings) ->
          join("growing " + storeName(store), key, bindings);
      case Step.Seek(long table, var key, var equal, var bindings) ->
          join(stage.inputName(table), key, bindings) + " at " + names.get(equal.register());
      case Step.AntiSeek(long table, var key, var equal) ->
          "keep if %s has no (%s) at %s"
              .formatted(stage.inputName(table), named(key), names.get(equal.register()));
      case Step.Exists(long table, var key, int register) ->
          "%s = %s has (%s)".formatted(names.get(register), stage.inputName(table), named(key));
      case Step.Count(long table, var key, int register) ->
          "%s = rows of %s for (%s)"
              .formatted(names.get(register), stage.inputName(table), named(key));
      case Step.Select(int choice, var options, int register) ->
          "%s = by %s, one of (%s)"
              .formatted(names.get(register), names.get(choice), named(options));
      case Step.ProbeOneOf(int choice, var probes) ->
          "by %s, one of:".formatted(names.get(choice))
              + probes.stream().map(probe -> "\n      " + describe(probe)).collect(joining());
      case Step.Compute(int register, var value) -> names.get(register) + " = " + describe(value);
      case Step.PartitionNumber(int register) -> names.get(register) + " = this partition";
      case Step.Filter(Expression test) -> "keep if " + describe(test);
      case Step.DropBeaten(int component, int seed, _) ->
          "drop if this node has met a better %s for the %s"
              .formatted(names.get(seed), names.get(component));
      case Step.Range(int register, int from, int to, int stride) ->
          "%s = range(%s)"
              .formatted(
                  names.get(register),
                  named(
                      stride == Step.Range.TOWARDS
                          ? List.of(from, to)
                          : List.of(from, to, stride)));
      case Step.Aggregate(var function, var steps, int row, int value, int register) ->
          "%s = %s%s of:"
                  .formatted(
                      names.get(register),
                      lowerCase(function),
                      value == row ? "" : " " + names.get(value))
              + steps.stream().map(inner -> "\n      " + describe(inner)).collect(joining());
      case Step.Accumulate(int store, var registers) ->
          "aggregate "
              + storeName(store)
              + "("
              + named(registers)
              + ") in place, and emit the parts";
      case Step.Exchange(Route route) -> "exchange " + describe(route, names::get);
      case Step.Emit(int store, var registers) ->
          "emit " + storeName(store) + "(" + named(registers) + ")";
    };
  }

  private String describe(Expression expression) {
    return new ExpressionPrinter(register -> names.get(register.index())).print(expression);
  }

  private String join(String relation, List<Integer> key, List<Binding> bindings) {
    return "join %s on (%s) giving (%s)".formatted(relation, named(key), bound(bindings));
  }

  private String bound(List<Binding> bindings) {
    return named(bindings.stream().map(Binding::register).toList());
  }

  private String named(List<Integer> registers) {
    return String.join(", ", Lists.pick(names, registers));
  }

  private String storeName(int store) {
    return plan.stores().get(store).name();
  }

  private static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
