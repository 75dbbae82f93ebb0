package org.accrete.compiler.planner.notes;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;

/** What statistics say about the rows that were stored, supplied or written as facts. */
final class GivenRows {
  /** Decides on a key that neither the rows at hand nor an index can prove. */
  interface Evidence {
    Evidence PROOF = _ -> false;

    /** Whether to assume that a column, such as {@code halo.id}, is the key that it seems to be. */
    boolean assumes(String column);
  }

  /** A sketch is good to about 7%, so that of a key shows more distinct values than this. */
  private static final double DISTINCT_SHARE_OF_AN_ID = 0.8;

  /** The leader waits for this analysis, so it looks at no more sampled values than this. */
  private static final long MOST_VALUES = 1 << 20;

  private final Map<String, List<RelationSource>> sources = new HashMap<>();
  private final Map<String, OptionalInt> ids = new HashMap<>();
  private final List<Table> indexes;
  private long valuesRead;

  GivenRows(
      Program program,
      Map<String, List<Table>> stored,
      Map<String, List<RowBlock>> supplied,
      List<Table> indexes) {
    this.indexes = indexes;
    stored.forEach((name, tables) -> sourcesOf(name).addAll(RelationSource.OfTable.stored(tables)));
    supplied.forEach((name, blocks) ->
        blocks.forEach(block -> sourcesOf(name).add(RelationSource.OfBlock.whole(block))));
    Map<String, List<Fact>> facts = program.facts().stream().collect(groupingBy(Fact::relation));
    for (Relation relation : program.relations()) {
      List<Fact> own = facts.get(relation.name());
      if (own != null) {
        sourcesOf(relation.name())
            .add(RelationSource.OfBlock.whole(Fact.block(relation, own, new SymbolDictionary())));
      }
    }
  }

  /** With repeats. */
  long count(String relation) {
    return sourcesOf(relation).stream().mapToLong(RelationSource::rows).sum();
  }

  /** Whether the rows that have the atom's constants all differ in these columns. */
  boolean isKey(Relation relation, Literal.Atom atom, List<Integer> columns, Evidence evidence) {
    long rows = count(relation.name());
    if (rows <= Statistics.SAMPLE_ROWS && valuesRead < MOST_VALUES) {
      valuesRead += rows * relation.arity();
      List<long[]> sample =
          sourcesOf(relation.name()).stream()
              .flatMap(source -> source.sample(Statistics.SAMPLE_ROWS).stream())
              .toList();
      if (sample.size() == rows) {
        return differIn(columns, sample.stream().filter(hasConstantsOf(atom)).toList());
      }
    }
    return isStoredByUniqueKeyAmong(relation.name(), columns)
        || anIndexKeptEveryRow(relation.name(), columns)
        || ids.computeIfAbsent(relation.name(), _ -> id(relation)).stream()
            .filter(columns::contains)
            .anyMatch(
                id -> evidence.assumes(relation.name() + "." + relation.columns().get(id).name()));
  }

  private boolean isStoredByUniqueKeyAmong(String relation, List<Integer> columns) {
    return sourcesOf(relation).size() == 1
        && sourcesOf(relation).getFirst() instanceof RelationSource.OfTable(Table table, _, _)
        && table.hasUniqueKey()
        && columns.containsAll(table.key());
  }

  /** A hashed index merges the rows that agree in its columns. If none did, those are a key. */
  private boolean anIndexKeptEveryRow(String relation, List<Integer> columns) {
    String identity =
        RelationStats.sharedIdentity(
            sourcesOf(relation).stream().filter(source -> source.rows() > 0).toList());
    long rows = count(relation);
    return indexes.stream()
        .anyMatch(index ->
            index.derivation().orElse(null) instanceof Derivation.ByIndexing made
                && made.relation().equals(identity)
                && index.route() instanceof Route.Hashed
                && index.statistics().rows() == rows
                && columns.containsAll(made.columns()));
  }

  /** The first column that is not of floats, and has about as many values as there are rows. */
  private OptionalInt id(Relation relation) {
    Statistics all =
        sourcesOf(relation.name()).stream()
            .map(RelationSource::sketches)
            .reduce(Statistics.EMPTY, Statistics::plus);
    return IntStream.range(0, all.sketches().size())
        .filter(column -> relation.columns().get(column).type() != Type.FLOAT)
        .filter(column -> all.distinct(column) > DISTINCT_SHARE_OF_AN_ID * (double) all.rows())
        .findFirst();
  }

  private static Predicate<long[]> hasConstantsOf(Literal.Atom atom) {
    Map<Integer, Long> constants = new HashMap<>();
    for (int column = 0; column < atom.arguments().size(); column++) {
      if (atom.arguments().get(column) instanceof Term.Value value) {
        constants.put(column, value.bits(new SymbolDictionary()) & value.type().portableBits());
      }
    }
    return row ->
        constants.entrySet().stream().allMatch(each -> row[each.getKey()] == each.getValue());
  }

  /** A row that was given twice is one row. */
  private static boolean differIn(List<Integer> columns, List<long[]> rows) {
    Map<List<Long>, long[]> byKey = new HashMap<>();
    for (long[] row : rows) {
      long[] other = byKey.put(columns.stream().map(column -> row[column]).toList(), row);
      if (other != null && !Arrays.equals(row, other)) {
        return false;
      }
    }
    return true;
  }

  private List<RelationSource> sourcesOf(String relation) {
    return sources.computeIfAbsent(relation, _ -> new ArrayList<>());
  }
}
