package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.OutputInfo;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.table.Part;

/** Pages of an output relation, whose rows are numbered through its parts in order. */
final class ResultPageRoutes {
  private final ResultCache results;
  private final PartRowReader reader;
  private final ConcurrencyLimit slots;

  ResultPageRoutes(ResultCache results, PartRowReader reader, LocalNode localNode) {
    this.results = results;
    this.reader = reader;
    slots = new ConcurrencyLimit(4 * localNode.blocksAtOnce());
  }

  void addTo(RouteTable routeTable) {
    routeTable.add(
        "GET",
        "/api/v1/queries/{query}/outputs/{relation}",
        request -> slots.run(() -> page(request)));
  }

  private HttpReply page(RouteRequest request) {
    long query = request.id("query");
    ResultCache.CachedResult found =
        request.optional("snapshot").isPresent()
            ? results.snapshot(query, request.id("snapshot"))
            : results.result(query);
    RowBlock rows =
        rows(
            found.relation(request.text("relation")),
            request.number("from", 0, Long.MAX_VALUE),
            request.number("limit", OutputInfo.PAGE_ROWS, OutputInfo.PAGE_ROWS));
    return switch (request.optional("format").orElse("json")) {
      case "block" -> new HttpReply(200, "application/octet-stream", rows.encode());
      case "text" -> new HttpReply(200, "text/tab-separated-values; charset=utf-8", text(rows));
      case "json" -> HttpReply.json(new OutputInfo.Page(found.answer().complete(), printed(rows)));
      default -> throw Refusal.badRequest("format must be block, text or json");
    };
  }

  private RowBlock rows(QueryResult.Relation relation, long from, long limit) {
    List<Type> types = relation.heading().types();
    int count = Math.clamp(relation.rows() - from, 0, (int) limit);
    if ((long) count * types.size() > RowBlock.MAX_VALUES) {
      throw Refusal.badRequest(
          "rows this wide need a limit below " + RowBlock.MAX_VALUES / types.size());
    }
    RowBlock page =
        new RowBlock(types, new long[types.size()][count], count, new SymbolDictionary());
    int filled = 0;
    long skip = from;
    for (Part part : relation.parts()) {
      int wanted = Math.clamp(part.rows() - skip, 0, count - filled);
      if (wanted > 0) {
        RowBlock piece =
            reader.read(new PartRowReader.Range(part, (int) skip, wanted), page.symbols());
        for (int column = 0; column < types.size(); column++) {
          System.arraycopy(piece.columns()[column], 0, page.columns()[column], filled, wanted);
        }
        filled += wanted;
      }
      skip = Math.max(0, skip - part.rows());
    }
    if (filled != count) {
      throw new IllegalStateException(relation.heading() + " has fewer rows than it claims");
    }
    return page;
  }

  private static byte[] text(RowBlock rows) {
    StringBuilder text = new StringBuilder();
    printed(rows).forEach(row -> text.append(String.join("\t", row)).append('\n'));
    return text.toString().getBytes(UTF_8);
  }

  private static List<List<String>> printed(RowBlock rows) {
    return IntStream.range(0, rows.rows()).mapToObj(row -> printed(rows, row)).toList();
  }

  private static List<String> printed(RowBlock rows, int row) {
    return IntStream.range(0, rows.types().size())
        .mapToObj(i -> Values.print(rows.types().get(i), rows.columns()[i][row], rows.symbols()))
        .toList();
  }
}
