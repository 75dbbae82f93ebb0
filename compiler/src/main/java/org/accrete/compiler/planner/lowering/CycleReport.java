package org.accrete.compiler.planner.lowering;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.accrete.compiler.planner.logical.Expressions.number;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.table.Statistics;

/** Finds and names a cycle of a {@link KeyGraph} that fails the query. */
public final class CycleReport {
  private static final int MOST_NAMED = 5;

  /** A table's sample has no symbols, so a failure shows so many times eight bytes of one. */
  private static final int WORDS_OF_A_SYMBOL = 6;

  private final KeyOrder order;
  private final KeyGraph graph;

  public CycleReport(KeyOrder order, KeyGraph graph) {
    this.order = order;
    this.graph = graph;
  }

  /**
   * A program whose one answer is the first few nodes of a cycle through an aggregate or a
   * negation, for a layer whose stuck nodes are all blocked. Each node chooses the link that leads
   * soonest to such a read, and one walk along those links ends in a cycle. Nodes are known by
   * their hashes here.
   */
  public LogicalProgram program(int layer) {
    LoweringScope scope = graph.scope("cycle", layer, List.of());
    KeyGraph.Writer out = graph.new Writer(scope);
    List<Register> from = out.node();
    List<Register> to = out.node();
    Register a = out.number();
    Register b = out.number();
    Register c = out.number();
    Register d = out.number();
    Register strict = out.number();
    Goal hashed = new Goal.Define(a, new Expression.Hash(List.copyOf(from)));
    String hashes = graph.name("hashed links", layer);
    out.set(
        hashes,
        List.of(a, b, strict),
        List.of(
            KeyGraph.match(graph.links(layer), Lists.plus(Lists.concat(from, to), strict)),
            KeyGraph.match(graph.stuck(layer), to),
            hashed,
            new Goal.Define(b, new Expression.Hash(List.copyOf(to)))));
    Goal link = Goal.match(hashes, a, b, strict);
    Goal isStrict = new Goal.Test(strict);

    String distance = graph.name("steps to an aggregate", layer);
    out.merged(
        Merge.MIN,
        out.clause(distance, List.of(a, c), List.of(link, isStrict, new Goal.Define(c, number(0)))),
        out.clause(
            distance,
            List.of(a, c),
            List.of(
                link,
                Goal.match(distance, b, d),
                new Goal.Define(c, Expressions.numeric(ScalarOperator.ADD, d, 1)))));
    String next = graph.name("chosen links", layer);
    out.merged(
        Merge.MIN,
        out.clause(next, List.of(a, b), List.of(link, isStrict)),
        out.clause(
            next,
            List.of(a, b),
            List.of(
                link,
                Goal.match(distance, a, c),
                Goal.match(distance, b, d),
                new Goal.Test(Expressions.numeric(ScalarOperator.LESS, d, c)))));
    String start = graph.name("first key", layer);
    out.merged(Merge.MIN, out.clause(start, List.of(a), List.of(link)));
    Goal step = Goal.match(next, a, b);
    String walk = graph.name("walk", layer);
    out.merged(
        Merge.SET,
        out.clause(walk, List.of(a), List.of(Goal.match(start, a))),
        out.clause(walk, List.of(b), List.of(Goal.match(walk, a), step)));
    // The walk enters its cycle at the one node that it reaches in two ways.
    String cycle = graph.name("cycle", layer);
    out.merged(
        Merge.SET,
        out.clause(cycle, List.of(b), List.of(Goal.match(walk, a), step, Goal.match(start, b))),
        out.clause(
            cycle,
            List.of(b),
            List.of(
                Goal.match(walk, a),
                step,
                Goal.match(walk, c),
                Goal.match(next, c, b),
                new Goal.Test(Expressions.numeric(ScalarOperator.LESS, a, c)))),
        out.clause(cycle, List.of(b), List.of(Goal.match(cycle, a), step)));

    List<Goal> goals =
        new ArrayList<>(
            List.of(KeyGraph.match(graph.stuck(layer), from), hashed, Goal.match(cycle, a)));
    List<Register> shown = new ArrayList<>();
    for (Register column : from) {
      for (Expression word : wordsOf(column)) {
        shown.add(out.variables.fresh(word.type()));
        goals.add(new Goal.Define(shown.getLast(), word));
      }
    }
    String named = graph.name("keys on a cycle", layer);
    out.set(named, Lists.plus(shown, a), goals);

    // A sample is sure to have only one row, so that holds all the keys that are shown.
    String first = graph.name("first key on a cycle", layer);
    out.merged(Merge.MIN, out.clause(first, List.of(a), List.of(Goal.match(cycle, a))));
    List<Goal> path = new ArrayList<>(List.of(Goal.match(first, a)));
    List<Register> row = new ArrayList<>();
    Register current = a;
    for (int place = 0; place <= MOST_NAMED; place++) {
      List<Register> words = out.variables.fresh(shown.stream().map(Register::type).toList());
      Register following = out.number();
      path.addAll(
          List.of(
              KeyGraph.match(named, Lists.plus(words, current)),
              Goal.match(next, current, following)));
      row.addAll(words);
      current = following;
    }
    String answer = graph.name("start of a cycle", layer);
    out.set(answer, row, path);
    return new LogicalProgram(scope.definitions(), List.of(answer));
  }

  private static List<Expression> wordsOf(Register column) {
    if (column.type() != Type.SYMBOL) {
      return List.of(column);
    }
    return Lists.upTo(WORDS_OF_A_SYMBOL).stream()
        .map(word ->
            new Expression.Apply(
                ScalarOperator.SUBSTR,
                List.of(column, number((long) word * Long.BYTES), number(Long.BYTES)),
                Type.SYMBOL))
        .<Expression>map(
            part -> new Expression.Apply(ScalarOperator.SORT_PREFIX, List.of(part), Type.NUMBER))
        .toList();
  }

  /** Why the query fails, given the statistics of the answer of {@link #program}. */
  public String reason(Statistics cycle) {
    long[] row = cycle.sample().getFirst().values();
    int width = row.length / (MOST_NAMED + 1);
    List<String> path =
        Lists.upTo(MOST_NAMED + 1).stream()
            .map(at -> describe(Arrays.copyOfRange(row, at * width, (at + 1) * width)))
            .toList();
    int length = path.subList(1, path.size()).indexOf(path.getFirst()) + 1;
    Rule rule =
        order.rules().stream()
            .filter(
                each -> order.reads(order.split(each)).stream().anyMatch(SplitBody.Read::isStrict))
            .findFirst()
            .orElseThrow();
    return "%s: the data has a cycle through an aggregate or a negation: %s reads %s%s. Remove a link of the cycle from the data, or leave it out by a test in the rule %s"
        .formatted(
            rule.position(),
            path.getFirst(),
            String.join(", which reads ", path.subList(1, length > 0 ? length + 1 : MOST_NAMED)),
            length > 0 ? "" : ", and so on back to " + path.getFirst(),
            rule.text());
  }

  private String describe(long[] words) {
    List<String> values = new ArrayList<>();
    int at = 0;
    for (Type type : graph.keyTypes()) {
      if (type == Type.SYMBOL) {
        ByteBuffer bytes = ByteBuffer.allocate(WORDS_OF_A_SYMBOL * Long.BYTES);
        while (bytes.hasRemaining()) {
          bytes.putLong(words[at++] ^ Long.MIN_VALUE);
        }
        String text = new String(bytes.array(), UTF_8);
        values.add(
            Lexer.quoted(text.endsWith("\0") ? text.replaceFirst("\0+$", "") : text + "..."));
      } else {
        values.add(Values.print(type, words[at++], new SymbolDictionary()));
      }
    }
    Relation relation = List.copyOf(order.relations()).get((int) words[at]);
    List<String> row = new ArrayList<>(Collections.nCopies(relation.arity(), "_"));
    List<Integer> columns = order.keyColumns(relation.name());
    List<Integer> places = Padding.places(graph.keyTypes(), graph.keyTypesOf(relation));
    Lists.upTo(columns.size())
        .forEach(key -> row.set(columns.get(key), values.get(places.get(key))));
    return relation.name() + "(" + String.join(", ", row) + ")";
  }
}
