package org.accrete.verification.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Program;
import org.accrete.verification.programs.Example;

/** A tiny simulation, whose snapshots reach an interpreted data set one at a time. */
final class ArrivingSnapshots {
  private static final int HALOES = 5;
  private static final int PARTICLES = 30;

  /** The galaxies are in the first to come. A program fails while it lacks one in between. */
  private static final List<Integer> SHUFFLED = List.of(3, 2, 4, 5, 1, 7, 6, 8, 0, 9);

  private final Deque<Integer> waiting;
  private final boolean idsRise;

  private final Program program;
  private final InterpretedQuery query;
  private final Random random;
  private final Map<String, List<List<Value>>> rows = new TreeMap<>();

  ArrivingSnapshots(String text, InterpretedQuery query, Random random) {
    this(text, query, random, SHUFFLED, false);
  }

  /** So many snapshots that come in order, and whose haloes' ids rise with time. */
  static ArrivingSnapshots inOrder(int count, String text, InterpretedQuery query, Random random) {
    return new ArrivingSnapshots(text, query, random, Lists.upTo(count), true);
  }

  private ArrivingSnapshots(
      String text, InterpretedQuery query, Random random, List<Integer> order, boolean idsRise) {
    waiting = new ArrayDeque<>(order);
    this.idsRise = idsRise;
    program =
        Compiler.compile(
            Example.FILE, text.replace("min_shared: number = 10", "min_shared: number = 2"));
    this.query = query;
    this.random = random;
  }

  Program program() {
    return program;
  }

  Outcome expected() {
    return ReferenceEvaluator.evaluate(program, rows, new StepBudget(Long.MAX_VALUE));
  }

  boolean loadNext() {
    if (waiting.isEmpty()) {
      return false;
    }
    Map<String, List<List<Value>>> next = snapshot(waiting.remove(), rows.isEmpty());
    program.inputs().stream()
        .filter(input -> next.containsKey(input.name()))
        .forEach(input -> {
          List<List<Value>> more = next.getOrDefault(input.name(), List.of());
          query.loadClustered(input.name(), input.types(), more, 0);
          rows.merge(input.name(), more, Lists::concat);
        });
    return true;
  }

  private Map<String, List<List<Value>>> snapshot(int snapshot, boolean isFirst) {
    Map<String, List<List<Value>>> next = new HashMap<>();
    BiConsumer<String, List<Number>> add =
        (name, row) ->
            next.computeIfAbsent(name, _ -> new ArrayList<>())
                .add(
                    row.stream()
                        .map(each ->
                            each instanceof Double real
                                ? (Value) new Value.Real(real)
                                : Value.of(each.longValue()))
                        .toList());
    int[] sizes = new int[HALOES];
    for (int particle = 0; particle < PARTICLES; particle++) {
      int halo = random.nextInt(3) == 0 ? random.nextInt(HALOES) : particle % HALOES;
      if (random.nextInt(6) > 0) {
        add.accept("member", List.of(particle, snapshot, id(snapshot, halo)));
        add.accept("ranked", List.of(particle, snapshot, id(snapshot, halo), ++sizes[halo]));
      }
    }
    for (int halo = 0; halo < HALOES; halo++) {
      int id = id(snapshot, halo);
      add.accept("catalogue", List.of(id, snapshot, sizes[halo], 1.0 * sizes[halo], id));
      add.accept(
          "edge",
          List.of(
              id,
              id(snapshot + 1, random.nextInt(4) == 0 ? random.nextInt(HALOES) : halo),
              1 + random.nextInt(9)));
      if (isFirst && sizes[halo] > 0) {
        List.of("galaxy", "source").forEach(name -> add.accept(name, List.of(id)));
      }
    }
    add.accept("scale", List.of(snapshot, 1.0 + snapshot));
    return next;
  }

  /** Unless ids rise with time, their bounds do not tell the snapshots apart. */
  private int id(int snapshot, int halo) {
    return idsRise ? 100 * snapshot + halo : 100 * halo + snapshot * 7 % 11;
  }
}
