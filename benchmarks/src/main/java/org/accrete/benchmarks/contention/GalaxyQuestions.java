package org.accrete.benchmarks.contention;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.plan.FusedPlan;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Asks the library's programs about one galaxy at a time, and checks the answers. Safe for any
 * thread.
 */
final class GalaxyQuestions {
  /** More galaxies than a small query may be given. */
  private static final int GALAXIES_FOR_STAGES = 10_000;

  private final GalaxyCatalogue catalogue;
  private final String dataset;
  private final AtomicLong treesUsed = new AtomicLong();

  /** By program and tree, each output. */
  private final Map<String, Map<Long, Map<String, OutputDigest>>> answers =
      new ConcurrentHashMap<>();

  GalaxyQuestions(GalaxyCatalogue catalogue, String dataset) {
    this.catalogue = catalogue;
    this.dataset = dataset;
  }

  /** One that nobody has asked about, until all have been. */
  long freshTree() {
    return treesUsed.getAndIncrement() % catalogue.trees();
  }

  /** By Zipf's law, so that a few are asked about far more often than the rest. */
  long popularTree() {
    return (long) Math.pow((double) catalogue.trees(), ThreadLocalRandom.current().nextDouble())
        - 1;
  }

  /**
   * Submits the question, waits for its answer, and fetches every row. Says whether it was a small
   * query.
   */
  boolean ask(Client client, String program, long tree) {
    QueryStatus status = await(client, program, List.of(tree));
    status
        .outputs()
        .keySet()
        .forEach(output -> client.rows(status, output).read(_ -> {}, (_, _) -> {}));
    Map<String, OutputDigest> answer = outputs(status);
    var earlier =
        answers.computeIfAbsent(program, _ -> new ConcurrentHashMap<>()).put(tree, answer);
    requireEqual(program, answer, earlier == null ? answer : earlier);
    return status.stages().getLast().title().endsWith(FusedPlan.TITLE_ENDING);
  }

  /**
   * Runs each program once more, in stages, for all the galaxies that it was asked about. Trees
   * share no rows, so its answer must be the sum of theirs. Returns how many were compared.
   */
  int compareWithStages(Client client) {
    answers.forEach((program, byTree) -> {
      Map<String, OutputDigest> sum = new TreeMap<>();
      byTree
          .values()
          .forEach(answer ->
              answer.forEach((output, rows) -> sum.merge(output, rows, OutputDigest::plus)));
      List<Long> trees = new ArrayList<>(byTree.keySet());
      trees.addAll(Collections.nCopies(GALAXIES_FOR_STAGES, trees.getFirst()));
      requireEqual(program, sum, outputs(await(client, program, trees)));
    });
    return answers.values().stream().mapToInt(Map::size).sum();
  }

  private QueryStatus await(Client client, String program, List<Long> trees) {
    List<String> facts =
        trees.stream().map(tree -> "galaxy(" + catalogue.galaxy(tree) + ")").toList();
    return new CheckedQuery(".include \"" + program + "\"", dataset, facts, new OutputDigest(0, 0))
        .await(client, null);
  }

  private static Map<String, OutputDigest> outputs(QueryStatus status) {
    Map<String, OutputDigest> outputs = new TreeMap<>();
    status.outputs().forEach((name, output) -> outputs.put(name, CheckedQuery.answer(output)));
    return outputs;
  }

  private static void requireEqual(
      String program, Map<String, OutputDigest> found, Map<String, OutputDigest> expected) {
    if (!found.equals(expected)) {
      throw new CommandFailure(
          CommandFailure.FAILED, program + " gave " + found + " for " + expected);
    }
  }
}
