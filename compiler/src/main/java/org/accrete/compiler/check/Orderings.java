package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;

/** Checks a question's {@code order by}, {@code limit} and {@code per}, and an output's order. */
final class Orderings {
  static final String OPTION = "order";

  private static final Pattern KEY = Pattern.compile("\\s*+(\\S++)(?:\\s++(asc|desc))?\\s*+");

  private Orderings() {}

  /** The options of a question's output. By itself, {@code per} keeps groups together. */
  static List<Statement.IoOption> optionsOf(Statement.Query query, List<String> columns) {
    List<Statement.OrderKey> order = new ArrayList<>(query.order());
    if (order.isEmpty() && query.limit().isEmpty()) {
      query.per().forEach(name -> order.add(new Statement.OrderKey(name, false)));
    }
    if ((order.isEmpty() && query.limit().isEmpty()) || columns.isEmpty()) {
      keys(order, columns);
      return List.of();
    }
    String text =
        keys(order, columns).stream()
            .map(key -> columns.get(key.column()) + (key.descending() ? " desc" : ""))
            .collect(Collectors.joining(", "));
    SourceSpan span = query.clause().span();
    return List.of(
        new Statement.IoOption(
            new Token(Token.Kind.WORD, OPTION, span), new Token(Token.Kind.STRING, text, span)));
  }

  /** Of a relation with these directives, which may be the answer to a question. */
  static Ordering of(
      List<Statement.IoStatement> directives,
      Optional<Statement.Query> query,
      List<String> columns) {
    List<SortKey> keys = List.of();
    for (Statement.IoStatement directive : directives) {
      for (Statement.IoOption option : directive.options()) {
        if (directive.direction() == Statement.Direction.OUTPUT && option.key().is(OPTION)) {
          List<SortKey> own = keys(parse(option.value()), columns);
          if (!keys.isEmpty() && !keys.equals(own)) {
            throw option
                .value()
                .span()
                .error(
                    "another `.output` of this relation has a different order",
                    "copy the rows into a second relation, and sort that");
          }
          keys = own;
        }
      }
    }
    return new Ordering(
        keys,
        query.flatMap(Statement.Query::limit).map(Orderings::limit).orElse(Ordering.UNLIMITED),
        query.stream()
            .flatMap(each -> each.per().stream())
            .map(name -> position(name, columns))
            .distinct()
            .toList());
  }

  private static List<Statement.OrderKey> parse(Token text) {
    List<Statement.OrderKey> order = new ArrayList<>();
    for (String part : text.text().split(",", -1)) {
      Matcher key = KEY.matcher(part);
      if (!key.matches()) {
        throw text.span()
            .error("this is not an order", "list columns, as in order=\"mass desc, id\"");
      }
      order.add(new Statement.OrderKey(text.renamed(key.group(1)), "desc".equals(key.group(2))));
    }
    return order;
  }

  /** The columns that are not named break ties, ascending. */
  private static List<SortKey> keys(List<Statement.OrderKey> order, List<String> columns) {
    Map<Integer, Boolean> descending = new LinkedHashMap<>();
    order.forEach(key -> descending.putIfAbsent(position(key.column(), columns), key.descending()));
    IntStream.range(0, columns.size()).forEach(column -> descending.putIfAbsent(column, false));
    return descending.entrySet().stream()
        .map(each -> new SortKey(each.getKey(), each.getValue()))
        .toList();
  }

  private static int position(Token name, List<String> columns) {
    if (!columns.contains(name.text())) {
      throw name.span()
          .error(
              "`" + name.text() + "` is not a column of this output",
              columns.isEmpty()
                  ? "it has no columns"
                  : "choose from " + String.join(", ", columns));
    }
    return columns.indexOf(name.text());
  }

  private static long limit(Argument written) {
    if (written instanceof Argument.Constant constant
        && ConstantTyping.value(constant, Type.NUMBER) instanceof Term.Constant(long rows, _)
        && rows >= 0) {
      return rows;
    }
    throw written
        .span()
        .error(
            written.span().quoted() + " is not a number of rows",
            "write a whole number from 0 up, or a parameter");
  }
}
