package org.accrete.compiler.planner.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;

/** Some of a relation's rows: its column i is column {@code columns[i]} of a table or a block. */
public sealed interface RelationSource {
  List<Integer> columns();

  long rows();

  /** The same rows, with only these columns. */
  RelationSource select(List<Integer> selected);

  /** Reads the rows; the bindings name the relation's columns. */
  Source source(List<Binding> bindings);

  /** Up to so many rows, chosen fairly, as their columns' portable bits. */
  List<long[]> sample(int count);

  /** Statistics with nothing but the count, sketches and bounds, in the relation's column order. */
  Statistics sketches();

  /** The first row's value, if it can be written into a plan. */
  Optional<Expression> firstValue(int column);

  default List<Binding> translate(List<Binding> bindings) {
    return bindings.stream()
        .map(binding -> new Binding(columns().get(binding.column()), binding.register()))
        .toList();
  }

  /**
   * What a table is to every query, if it is part of a data set or made of that alone.
   *
   * @param sources the stored relations that it is made of, each named as by a {@link Table.Span}
   * @param segments the tables that it unites, if it is a stored relation or a view that records
   *     its versions
   */
  record Shared(String identity, List<Long> sources, List<Table> segments) {
    public Shared(String identity, List<Long> sources) {
      this(identity, sources, List.of());
    }
  }

  record OfTable(Table table, List<Integer> columns, Optional<Shared> shared)
      implements RelationSource {
    /** One source for each stored relation that has some of these tables as its segments. */
    public static List<OfTable> stored(List<Table> tables) {
      Map<Long, List<Table>> byRelation = new LinkedHashMap<>();
      for (Table table : tables) {
        long relation = table.span().map(Table.Span::relation).orElse(table.id());
        byRelation
            .computeIfAbsent(relation, _ -> new ArrayList<>())
            .add(table.inRuns() ? table : table.asLoaded());
      }
      return byRelation.entrySet().stream()
          .map(each -> stored(each.getKey(), each.getValue()))
          .toList();
    }

    /** Its identity names no segment, so compaction leaves its cached views valid. */
    private static OfTable stored(long relation, List<Table> segments) {
      Shared shared =
          segments
              .getLast()
              .span()
              .map(last ->
                  new Shared(relation + "@" + last.lastVersion(), List.of(relation), segments))
              .orElse(new Shared(Long.toString(relation), List.of(relation)));
      return whole(Table.union(segments), Optional.of(shared));
    }

    /** Its segments, if it is a stored relation or a view that records its versions. */
    public List<Table> segments() {
      return shared.map(Shared::segments).orElse(List.of());
    }

    /** All the rows that came after those versions, and perhaps some earlier ones. */
    Optional<OfTable> since(Map<Long, Long> versions) {
      List<Table> later =
          segments().stream()
              .filter(each -> !Derivation.State.areWithin(Pieces.versionsOf(each), versions))
              .toList();
      return later.isEmpty()
          ? Optional.empty()
          : Optional.of(new OfTable(Table.union(later), columns, Optional.empty()));
    }

    public static OfTable whole(Table table, Optional<Shared> shared) {
      return new OfTable(table, Lists.upTo(table.types().size()), shared);
    }

    @Override
    public long rows() {
      return table.statistics().rows();
    }

    @Override
    public RelationSource select(List<Integer> selected) {
      return new OfTable(table, Lists.pick(columns, selected), shared);
    }

    @Override
    public Source source(List<Binding> bindings) {
      return new Source.Scan(table.id(), false, translate(bindings));
    }

    @Override
    public List<long[]> sample(int count) {
      List<long[]> rows = new ArrayList<>();
      List<Statistics.Sampled> sample = table.statistics().sample();
      for (Statistics.Sampled sampled : sample.subList(0, Math.min(count, sample.size()))) {
        long[] row = new long[columns.size()];
        for (int column = 0; column < row.length; column++) {
          int stored = columns.get(column);
          row[column] = table.types().get(stored).normalize(sampled.values()[stored]);
        }
        rows.add(row);
      }
      return rows;
    }

    @Override
    public Statistics sketches() {
      List<byte[]> sketches = table.statistics().sketches();
      List<Statistics.ColumnBounds> bounds = table.statistics().bounds();
      return new Statistics(
          rows(),
          0,
          sketches.isEmpty() ? sketches : Lists.pick(sketches, columns),
          List.of(),
          bounds.isEmpty() ? bounds : Lists.pick(bounds, columns));
    }

    @Override
    public Optional<Expression> firstValue(int column) {
      Type type = table.types().get(columns.get(column));
      return sample(1).stream()
          .filter(_ -> type != Type.SYMBOL)
          .findFirst()
          .map(row -> new Expression.Constant(row[column], type));
    }
  }

  /** Facts from the program's text or from the query. */
  record OfBlock(RowBlock block, List<Integer> columns) implements RelationSource {
    public static OfBlock whole(RowBlock block) {
      return new OfBlock(block, Lists.upTo(block.types().size()));
    }

    @Override
    public long rows() {
      return block.rows();
    }

    @Override
    public RelationSource select(List<Integer> selected) {
      return new OfBlock(block, Lists.pick(columns, selected));
    }

    @Override
    public Source source(List<Binding> bindings) {
      return new Source.Literal(block.encode(), translate(bindings));
    }

    @Override
    public List<long[]> sample(int count) {
      int taken = Math.min(count, block.rows());
      List<long[]> rows = new ArrayList<>();
      for (long i = 0; i < taken; i++) {
        int at = (int) (i * block.rows() / taken);
        long[] row = new long[columns.size()];
        Arrays.setAll(row, column -> value(column, at) & type(column).portableBits());
        rows.add(row);
      }
      return rows;
    }

    @Override
    public Statistics sketches() {
      return new Statistics(
          rows(),
          0,
          List.of(),
          List.of(),
          columns.stream().map(column -> Statistics.ColumnBounds.of(block, column)).toList());
    }

    @Override
    public Optional<Expression> firstValue(int column) {
      long bits = value(column, 0);
      if (type(column) != Type.SYMBOL) {
        return Optional.of(new Expression.Constant(bits, type(column)));
      }
      String text = block.symbols().text(bits);
      return Arrays.equals(text.getBytes(UTF_8), block.symbols().bytes(bits))
          ? Optional.of(new Expression.Text(text))
          : Optional.empty();
    }

    private long value(int column, int row) {
      return block.columns()[columns.get(column)][row];
    }

    private Type type(int column) {
      return block.types().get(columns.get(column));
    }
  }
}
