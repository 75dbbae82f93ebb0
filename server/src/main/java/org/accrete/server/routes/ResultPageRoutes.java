package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Schema;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.table.Part;
import org.accrete.server.process.ThreadPriority;

/** Pages of an output or a stored relation, whose rows are numbered through its parts in order. */
final class ResultPageRoutes {
  /** With the next two, these bound a page's memory whatever its rows are like. */
  private static final int MOST_TEXT_BYTES = 2 << 20;

  private static final int MOST_BINARY_VALUES = 1 << 19;
  private static final int MOST_PRINTED_VALUES = 1 << 18;

  /**
   * What a page's values, or its text, take at the peak of building it: read, copied and encoded.
   */
  static final int PAGE_HEAP_BYTES = 20 << 20;

  private final ClusterService service;
  private final ResultCache results;
  private final PartRowReader reader;

  ResultPageRoutes(ClusterService service, ResultCache results, PartRowReader reader) {
    this.service = service;
    this.results = results;
    this.reader = reader;
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("GET", "/api/v1/queries/{query}/outputs/{relation}", this::outputPage);
    routeTable.add("GET", "/api/v1/datasets/{dataset}/relations/{relation}", this::storedPage);
  }

  private HttpReply storedPage(RouteRequest request) {
    String dataset = request.text("dataset");
    String name = request.text("relation");
    if (request.number("from", 0, Long.MAX_VALUE) > 0 && request.optional("version").isEmpty()) {
      throw Refusal.badRequest(
          "a later page needs the `version` of the first, since rows are numbered anew when the"
              + " relation changes or is compacted. A page in JSON gives it, even with limit=0");
    }
    QueryResult.Relation relation =
        Futures.await(service.storedRelation(dataset, name, request.optional("version")));
    String version = Digest.format(relation.digest());
    if (!request.optional("version").orElse(version).equals(version)) {
      throw Refusal.notFound(
          "%s of data set %s has changed since its first page was read; open it again"
              .formatted(name, dataset));
    }
    List<Schema.Column> columns = Schema.of(relation.schema()).columns();
    return page(
        request,
        relation,
        rows -> new DatasetInfo.Page(true, version, relation.rows(), columns, rows));
  }

  private HttpReply outputPage(RouteRequest request) {
    return results.reading(() -> answer(request), found -> outputPage(request, found));
  }

  private ResultCache.CachedResult answer(RouteRequest request) {
    return results.forPage(
        request,
        request.id("query"),
        request.optional("snapshot").map(_ -> request.id("snapshot")));
  }

  private HttpReply outputPage(RouteRequest request, ResultCache.CachedResult found) {
    return page(
        request,
        found.relation(request.text("relation")),
        rows -> new OutputInfo.Page(found.answer().complete(), rows));
  }

  private HttpReply page(
      RouteRequest request,
      QueryResult.Relation relation,
      Function<List<List<String>>, Object> inJson) {
    String format = request.optional("format").orElse("json");
    int mostValues = format.equals("block") ? MOST_BINARY_VALUES : MOST_PRINTED_VALUES;
    long limit =
        Math.min(
            request.number("limit", OutputInfo.PAGE_ROWS, OutputInfo.PAGE_ROWS),
            Math.max(1, mostValues / Math.max(1, relation.schema().arity())));
    long from = request.number("from", 0, Long.MAX_VALUE);
    int count = Math.clamp(relation.rows() - from, 0, (int) limit);
    long valueBytes = (long) count * relation.schema().arity() * (PAGE_HEAP_BYTES / mostValues);
    request
        .room()
        .await(valueBytes + textHeapBytes(mostText(relation, count)) + sliceHeapBytes(relation));
    ThreadPriority.lower();
    RowBlock rows = rows(relation, from, count);
    // One row may have far more text than a page should, and JSON may spell a byte with six.
    boolean swells = format.equals("json") && rows.textBytes() > 2 * MOST_TEXT_BYTES;
    request.room().resize(valueBytes + textHeapBytes(rows.textBytes()) * (swells ? 3 : 1));
    return switch (format) {
      case "block" -> new HttpReply(200, "application/octet-stream", rows.encode());
      case "text" -> new HttpReply(200, "text/tab-separated-values; charset=utf-8", text(rows));
      case "json" -> HttpReply.json(inJson.apply(printed(rows)));
      default -> throw Refusal.badRequest("format must be block, text or json");
    };
  }

  /** A slice is decoded whole, however few of its rows the page has. */
  private static long sliceHeapBytes(QueryResult.Relation relation) {
    return relation
        .slice()
        .map(slice ->
            relation.rows() * relation.schema().arity() * Long.BYTES
                + textHeapBytes(slice.extent().bytes()))
        .orElse(0L);
  }

  private static long mostText(QueryResult.Relation relation, int rows) {
    long symbols = (long) rows * Collections.frequency(relation.schema().types(), Type.SYMBOL);
    long longest = relation.parts().stream().mapToLong(Part::bytes).max().orElse(0);
    return Math.min(MOST_TEXT_BYTES, symbols * Math.min(longest, MOST_TEXT_BYTES));
  }

  private static long textHeapBytes(long textBytes) {
    return textBytes * (PAGE_HEAP_BYTES / MOST_TEXT_BYTES) / 2;
  }

  /** Gives fewer rows if they have much text. */
  RowBlock rows(QueryResult.Relation relation, long from, int count) {
    List<Type> types = relation.schema().types();
    if (relation.slice().isPresent() && count > 0) {
      RowBlock all = reader.read(relation.slice().get());
      long[][] some = new long[types.size()][];
      Arrays.setAll(
          some,
          column -> Arrays.copyOfRange(all.columns()[column], (int) from, (int) from + count));
      return new RowBlock(types, some, count, all.symbols());
    }
    if (relation.parts().isEmpty() && count > 0) {
      throw Refusal.notFound(
          "a refresh keeps no answer of its own for long; read "
              + relation.schema().relation()
              + " from its data set");
    }
    List<RowBlock> pieces = new ArrayList<>();
    int filled = 0;
    long skip = from;
    long textBytes = 0;
    for (PartGroup part : PartGroup.of(relation)) {
      int wanted = Math.clamp(part.rows() - skip, 0, count - filled);
      if (wanted > 0) {
        RowBlock piece =
            reader.read(
                new PartRowReader.Range(
                    part, skip, wanted, types.size(), MOST_TEXT_BYTES - textBytes));
        textBytes += piece.textBytes();
        pieces.add(piece);
        filled += piece.rows();
        if (piece.rows() < wanted || textBytes >= MOST_TEXT_BYTES) {
          return join(types, pieces, filled);
        }
      }
      skip = Math.max(0, skip - part.rows());
    }
    if (filled != count) {
      throw new IllegalStateException(relation.schema() + " has fewer rows than it claims");
    }
    return join(types, pieces, count);
  }

  private static RowBlock join(List<Type> types, List<RowBlock> pieces, int rows) {
    if (pieces.size() == 1) {
      return new RowBlock(types, pieces.getFirst().columns(), rows, pieces.getFirst().symbols());
    }
    RowBlock page = new RowBlock(types, new long[types.size()][rows], rows, new SymbolDictionary());
    int filled = 0;
    for (RowBlock piece : pieces) {
      copy(piece, page, filled);
      filled += piece.rows();
    }
    return page;
  }

  private static void copy(RowBlock piece, RowBlock page, int firstRow) {
    for (int column = 0; column < piece.types().size(); column++) {
      long[] values = page.columns()[column];
      System.arraycopy(piece.columns()[column], 0, values, firstRow, piece.rows());
      if (piece.types().get(column) == Type.SYMBOL) {
        for (int row = firstRow; row < firstRow + piece.rows(); row++) {
          values[row] = page.symbols().intern(piece.symbols().bytes(values[row]));
        }
      }
    }
  }

  private static byte[] text(RowBlock rows) {
    ByteSink text = new ByteSink();
    for (int row = 0; row < rows.rows(); row++) {
      for (int column = 0; column < rows.types().size(); column++) {
        Type type = rows.types().get(column);
        long value = rows.columns()[column][row];
        if (column > 0) {
          text.putByte('\t');
        }
        text.put(
            type == Type.SYMBOL
                ? oneField(rows.symbols().bytes(value))
                : Values.print(type, value, rows.symbols()).getBytes(UTF_8));
      }
      text.putByte('\n');
    }
    return text.take();
  }

  private static byte[] oneField(byte[] symbol) {
    for (byte next : symbol) {
      if (next == '\t' || next == '\n' || next == '\r') {
        throw Refusal.badRequest(
            "a symbol on this page holds a tab or a line end, so text would split its row. Ask for"
                + " format=json or format=block");
      }
    }
    return symbol;
  }

  /** Prints each row when it is asked for: a page of strings would take several times its text. */
  private static List<List<String>> printed(RowBlock rows) {
    return new AbstractList<>() {
      @Override
      public List<String> get(int row) {
        return printed(rows, row);
      }

      @Override
      public int size() {
        return rows.rows();
      }
    };
  }

  private static List<String> printed(RowBlock rows, int row) {
    return IntStream.range(0, rows.types().size())
        .mapToObj(i ->
            rows.types().get(i) == Type.SYMBOL
                ? Values.withEveryByte(rows.symbols().bytes(rows.columns()[i][row]))
                : Values.print(rows.types().get(i), rows.columns()[i][row], rows.symbols()))
        .toList();
  }
}
