package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.accrete.base.rows.RowSource;
import org.accrete.client.Client;
import org.accrete.client.Meter;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.ProgramText;
import org.accrete.cluster.library.RuleLibrary;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.Dice;
import org.accrete.workloads.Recipe;
import org.accrete.workloads.direct.Direct;

/** Generated data, large enough for faults to fall mid-query, and a program with a direct rival. */
record Study(Recipe recipe, Direct direct) {
  private static final String CLOSURE =
      """
      .decl cites(paper: number, source: number)
      .decl reaches(paper: number, union source: number)
      .input cites
      .output reaches
      reaches(a, c) :- cites(a, c) ; cites(a, b), reaches(b, c).
      """;

  static Study draw(Dice dice, long mostRows) {
    long rows = dice.magnitude(Math.ceilDiv(mostRows, 4), mostRows);
    long seed = dice.below(1 << 30);
    Direct onGraph = dice.oneOf(Direct.COMPONENTS, Direct.SHORTEST_PATHS);
    Map<String, String> hub =
        Map.of("hub", Long.toString(rows / 5), "hub-direction", dice.oneOf("out", "in"));
    Map<String, String> order = Map.of("order", dice.oneOf("rising", "falling", "random"));
    return switch (dice.below(8)) {
      case 0, 1 -> new Study(new Recipe("universe", seed, rows, Map.of()), Direct.LINEAGE);
      case 2, 3, 4 -> new Study(new Recipe("graph", seed, rows, hub), onGraph);
      case 5 -> new Study(new Recipe("halo-graph", seed, rows / 2, Map.of()), onGraph);
      case 6 -> new Study(new Recipe("path", seed, rows / 20, order), Direct.COMPONENTS);
      default ->
          new Study(new Recipe("citations", seed, rows / 20, Map.of()), Direct.TRANSITIVE_CLOSURE);
    };
  }

  /** Has the nodes generate the data, or uploads it. Empty if the load was refused. */
  Optional<Question> load(Desk desk) throws IOException {
    String dataset = desk.name(recipe.kind());
    List<RowSource> sources = recipe.sources();
    AtomicLong rows = new AtomicLong();
    sources.forEach(source -> source.readAll(block -> rows.addAndGet(block.rows())));
    boolean uploaded = desk.dice.chance(0.2);
    Function<Client, Dataset> load =
        client ->
            uploaded
                ? client.load(dataset, false, Meter.NONE).upload(sources)
                : client.load(dataset, false, Meter.NONE).generate(recipe);
    if (!desk.load(dataset, rows.get(), load)) {
      return Optional.empty();
    }
    String kind = direct.name().toLowerCase(Locale.ROOT).replace('_', '-');
    String text = RuleLibrary.find(kind).map(ProgramText::text).orElse(CLOSURE);
    Expectation expected = Expectation.of(direct.solve(sources).outputs());
    return Optional.of(new Question(kind, text, dataset, expected));
  }
}
