package org.accrete.compiler.planner.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.query.Cancellation;

/**
 * What a pass may know besides the program. All of it follows from the inputs, which are fixed when
 * a query is submitted, except {@link #isCached}.
 *
 * <p>Answers may rest on {@link #bounds} and {@link #mayFail}, which are proved. The rest are
 * estimates, and decide only how long a query takes.
 */
public final class ProgramStatistics {

  private final Map<String, RelationStats> inputs;
  private final PlanningContext context;
  private final RelationBounds bounds;
  private final Map<String, Cardinality> cardinalities = new HashMap<>();
  private final Map<String, Definition> estimated = new HashMap<>();

  public ProgramStatistics(Map<String, RelationStats> inputs, PlanningContext context) {
    this(inputs, context, new RelationBounds(inputs));
  }

  private ProgramStatistics(
      Map<String, RelationStats> inputs, PlanningContext context, RelationBounds bounds) {
    this.inputs = inputs;
    this.context = context;
    this.bounds = bounds;
  }

  /** What is known so far, with other objects for the same inputs. */
  public ProgramStatistics copyFor(Map<String, RelationStats> sameInputs, PlanningContext now) {
    ProgramStatistics copy = new ProgramStatistics(sameInputs, now, bounds.copyFor(sameInputs));
    copy.cardinalities.putAll(cardinalities);
    copy.estimated.putAll(estimated);
    return copy;
  }

  /**
   * Analyses the relations that are new or defined differently, and all that read them, and returns
   * itself.
   */
  public ProgramStatistics update(LogicalProgram program) {
    Set<String> changed = new HashSet<>();
    for (LogicalProgram.Stratum stratum : program.allStrata()) {
      Cancellation.check();
      if (!stratum.definitions().stream().allMatch(each -> each.equals(estimated.get(each.name())))
          || !Collections.disjoint(changed, stratum.inputs())) {
        stratum.definitions().forEach(each -> estimated.put(each.name(), each));
        changed.addAll(stratum.names());
        bounds.add(stratum.definitions());
        estimate(stratum);
      }
    }
    return this;
  }

  public PlannerThresholds thresholds() {
    return context.thresholds();
  }

  /** Empty for a derived relation. */
  public Optional<RelationStats> input(String relation) {
    return Optional.ofNullable(inputs.get(relation));
  }

  public PlanningContext context() {
    return context;
  }

  /** Whether the relation is a large one of the data set's. */
  public boolean isLargeInput(String relation) {
    return input(relation)
        .filter(input -> input.isShared() && input.rows() > thresholds().largeRows())
        .isPresent();
  }

  /** Whether an earlier query has left a materialised view of this name. */
  public boolean isCached(String view) {
    return context.sealed().containsKey(view);
  }

  public int arity(String relation) {
    return cardinality(relation).distinct().size();
  }

  public ClauseBounds bounds(List<Goal> body) {
    return bounds.of(body);
  }

  public Interval bounds(String relation, int column) {
    return bounds.of(relation, column);
  }

  /** False only if no binding of the clause can meet an evaluation error on these inputs. */
  public boolean mayFail(Clause clause) {
    return clause.canFail() && bounds(clause.body()).mayFail();
  }

  public boolean mayFail(Definition definition) {
    return definition.clauses().stream().anyMatch(this::mayFail);
  }

  public Cardinality cardinality(String relation) {
    return cardinalities.computeIfAbsent(
        relation, _ -> Cardinality.of(input(relation).orElseThrow()));
  }

  public double rows(String relation) {
    return cardinality(relation).rows();
  }

  /** The rows of the largest of the relations. */
  public double largest(Collection<String> relations) {
    return relations.stream().mapToDouble(this::rows).max().orElse(0);
  }

  public JoinEstimate estimate(List<Goal> body) {
    return new JoinEstimate(body, this);
  }

  /** How many rows a stratum has before any recursive clause is applied. */
  public double seeds(LogicalProgram.Stratum stratum) {
    return stratum.clauses().stream()
        .filter(clause -> !stratum.isRecursive(clause))
        .mapToDouble(clause -> estimate(clause.body()).distinct(clause.head().variables()))
        .sum();
  }

  private void estimate(LogicalProgram.Stratum stratum) {
    boolean isRecursive = stratum.isRecursive();
    for (Definition definition : stratum.definitions()) {
      List<Double> ones = Collections.nCopies(definition.sealedTypes().size(), 1.0);
      cardinalities.put(definition.name(), new Cardinality(0, ones));
    }
    for (int round = isRecursive ? Math.min(stratum.definitions().size(), 3) : 1;
        round > 0;
        round--) {
      stratum.definitions().forEach(each -> cardinalities.put(each.name(), applyOnce(each)));
    }
    if (isRecursive) {
      double domain = Math.max(Heuristics.RECURSION_GROWTH, largest(stratum.inputs()));
      stratum
          .definitions()
          .forEach(each -> cardinalities.put(each.name(), grown(each, stratum, domain)));
    }
  }

  private Cardinality applyOnce(Definition definition) {
    List<Integer> key = definition.groupColumns();
    double[] distinct = new double[definition.sealedTypes().size()];
    double rows = 0;
    if (definition.method() instanceof Definition.BySteps(List<String> reads)) {
      rows = largest(reads);
      Arrays.fill(distinct, rows);
    }
    for (Clause clause : definition.clauses()) {
      JoinEstimate estimate = estimate(clause.body());
      rows += Math.min(estimate.rows(), estimate.distinct(clause.head().at(key)));
      key.forEach(at -> distinct[at] += estimate.distinct(List.of(clause.head().at(at))));
    }
    // Counts and lengths repeat, so a join on one is not taken for a join on a key.
    Arrays.fill(distinct, key.size(), distinct.length, Math.sqrt(rows));
    return new Cardinality(
        rows, Arrays.stream(distinct).map(each -> Math.max(1, each)).boxed().toList());
  }

  /** A column that the recursion passes on unchanged gains no values. */
  private Cardinality grown(Definition definition, LogicalProgram.Stratum stratum, double domain) {
    Cardinality start = cardinality(definition.name());
    double most = Math.max(start.rows(), (double) thresholds().recursionRows());
    List<Double> distinct = new ArrayList<>(start.distinct());
    for (int column : Lists.without(Lists.upTo(distinct.size()), stratum.invariantColumns())) {
      distinct.set(
          column,
          Math.max(
              distinct.get(column),
              Math.min(
                  distinct.get(column) * Heuristics.RECURSION_GROWTH, Math.min(domain, most))));
    }
    double rows =
        new Cardinality(Math.min(start.rows() * Heuristics.RECURSION_GROWTH, most), distinct)
            .distinct(definition.groupColumns());
    for (int column = definition.groupColumns().size(); column < distinct.size(); column++) {
      distinct.set(column, Math.sqrt(rows));
    }
    return new Cardinality(rows, distinct);
  }
}
