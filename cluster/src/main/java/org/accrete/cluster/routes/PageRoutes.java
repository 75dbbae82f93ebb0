package org.accrete.cluster.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.columns.Values;
import org.accrete.base.table.Part;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.Reply;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Refusal;

/** Pages of an output relation, whose rows are numbered through its parts in order. */
final class PageRoutes {
  private final Answers answers;
  private final RowReader reader;
  private final Slots slots;

  PageRoutes(Answers answers, RowReader reader, Site site) {
    this.answers = answers;
    this.reader = reader;
    slots = new Slots(4 * site.blocksAtOnce());
  }

  void addTo(RouteTable routeTable) {
    routeTable.add(
        "GET",
        "/api/v1/queries/{query}/outputs/{relation}",
        request -> slots.run(() -> page(request)));
  }

  private Reply page(Request request) {
    long query = request.id("query");
    Answers.Compiled found =
        request.optional("snapshot").isPresent()
            ? answers.snapshot(query, request.id("snapshot"))
            : answers.result(query);
    RowBlock rows =
        rows(
            found.relation(request.text("relation")),
            request.number("from", 0, Long.MAX_VALUE),
            request.number("limit", Output.PAGE_ROWS, Output.PAGE_ROWS));
    return switch (request.optional("format").orElse("json")) {
      case "block" -> new Reply(200, "application/octet-stream", rows.encode());
      case "text" -> new Reply(200, "text/tab-separated-values; charset=utf-8", text(rows));
      case "json" -> Reply.json(new Output.Page(found.answer().complete(), printed(rows)));
      default -> throw Refusal.badRequest("format must be block, text or json");
    };
  }

  private RowBlock rows(Answer.Relation relation, long from, long limit) {
    List<Type> types = relation.heading().types();
    int count = Math.clamp(relation.rows() - from, 0, (int) limit);
    if ((long) count * types.size() > RowBlock.MAX_VALUES) {
      throw Refusal.badRequest(
          "rows this wide need a limit below " + RowBlock.MAX_VALUES / types.size());
    }
    RowBlock page = new RowBlock(types, new long[types.size()][count], count, new Symbols());
    int filled = 0;
    long skip = from;
    for (Part part : relation.parts()) {
      int wanted = Math.clamp(part.rows() - skip, 0, count - filled);
      if (wanted > 0) {
        RowBlock piece = reader.read(new RowReader.Range(part, (int) skip, wanted), page.symbols());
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
