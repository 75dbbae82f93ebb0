package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.formats.common.FileDirective;

/**
 * Compares a run of comments with the declaration, when fields are taken in order. Comments never
 * choose the fields: a wrong reading of one can refuse a file, but cannot change a row.
 */
final class ColumnLegend {
  static final int MOST_LINES = 2000;
  private static final int LONGEST_LINE = 64 << 10;

  /** A comment's mark, and perhaps a bullet. */
  private static final Pattern MARK = Pattern.compile("^[\\s#%/!;*•-]++");

  /** A name, alone or set apart from a description that is no setting's value. */
  private static final Pattern ITEM =
      Pattern.compile(
          "\\W*+(?:name ?[:=] ?['\"]?)?(\\w++(?: \\w++)??)['\"`>]?"
              + "(?: ?[(\\[].*|[,;]?| "
              + OneLineLists.TYPE
              + "|((?: ?[:=,]| --?| ?\t|  )(?!\\s*+[-+.]?\\d).*))");

  /** The heading of a list that is not of the columns, and the start of each of its items. */
  private record Aside(Pattern heading, Pattern item) {
    Aside(String headings, String item) {
      this(Pattern.compile("(?i)(?:%s):?".formatted(headings)), Pattern.compile(item));
    }
  }

  private static final List<Aside> ASIDES =
      List.of(
          new Aside("units", "\\p{L}\\w*+ ?[:=]"),
          new Aside("selection|cuts|steps|changelog|history", "\\(?\\d++[.:)]"),
          // Notes may well number the columns, but then each begins with a name alone.
          new Aside("notes", "\\(?\\d++[.)] \\w++ \\w"));

  private final FileDirective directive;
  private final TextDialect dialect;
  private final DeclaredNames declared;
  private final List<String> lines = new ArrayList<>();

  ColumnLegend(FileDirective directive, TextDialect dialect) {
    this.directive = directive;
    this.dialect = dialect;
    declared = new DeclaredNames(directive.schema().columns());
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** Takes the comments up to the next row, but no more than so many lines. */
  void readFrom(LineBuffer text, long mostLines) throws IOException {
    FieldTokenizer fields = new FieldTokenizer(dialect);
    for (long line = 0;
        line < mostLines && !dialect.comment().isEmpty() && text.hasNext();
        line++) {
      int next = text.tokenizeInto(fields);
      if (!fields.blankFrom(0) && !fields.isIndentedComment()) {
        return;
      }
      add(new String(text.text, text.position, next - text.position, UTF_8));
      text.position = next;
    }
  }

  /** Takes the next comment, and refuses it if it alone lists the columns in another order. */
  void add(String comment) {
    if (dialect.alwaysHasNames() || directive.option("columns").isPresent()) {
      return;
    }
    String unmarked = comment.stripLeading();
    unmarked =
        unmarked.substring(unmarked.startsWith(dialect.comment()) ? dialect.comment().length() : 0);
    String line = MARK.matcher(unmarked).replaceFirst("").strip();
    if (line.isEmpty() || line.length() > LONGEST_LINE) {
      return;
    }
    if (lines.size() == MOST_LINES) {
      lines.removeFirst();
    }
    lines.add(line);
    refuseOtherOrder(listsIn(line), "the header has", "this line is");
  }

  /** Ends the run, and refuses it if its lines together list the columns in another order. */
  void end() {
    List<FieldList> lists = listsAcrossLines();
    clear();
    refuseOtherOrder(lists, "the comments above this line have", "they are");
  }

  void clear() {
    lines.clear();
  }

  /** Whether the comments so far list just the declared columns, in their order. */
  boolean confirmsDeclaration() {
    return hasHeaderLine() || listsAcrossLines().stream().anyMatch(this::confirms);
  }

  /** Whether they say that the last column may be absent, as {@code from to [weight]} does. */
  boolean callsLastOptional() {
    String last = Pattern.quote(declared.columns().getLast());
    Pattern optional =
        Pattern.compile(
            "(?i)^[^\\[]*+\\[\\W*+%1$s\\W*]|\\b%1$s\\W++(?:is )?optional|optional\\W++%1$s\\b"
                .formatted(last));
    return lines.stream().anyMatch(optional.asPredicate());
  }

  private boolean hasHeaderLine() {
    return lines.stream().flatMap(line -> listsIn(line).stream()).anyMatch(this::confirms);
  }

  private boolean confirms(FieldList list) {
    return list.confirms(declared.count());
  }

  private List<FieldList> listsIn(String line) {
    if (!declared.mayBeIn(line)) {
      return List.of();
    }
    // Numbers may count from a line above, so they are judged only when the run has ended.
    return new NumberedFields(declared).add(line)
        ? List.of()
        : new OneLineLists(declared, dialect).of(line);
  }

  private List<FieldList> listsAcrossLines() {
    if (lines.stream().noneMatch(declared::mayBeIn) || hasHeaderLine()) {
      // Beside a header, a glossary may have any order.
      return List.of();
    }
    List<String> listing = withoutAsides();
    NumberedFields numbered = new NumberedFields(declared);
    listing.forEach(numbered::add);
    List<FieldList> lists = new ArrayList<>(numbered.lists());
    if (lists.stream().noneMatch(this::confirms)) {
      lists.addAll(listsOfOneNameALine(listing));
    }
    return lists;
  }

  private List<String> withoutAsides() {
    List<String> kept = new ArrayList<>();
    Optional<Aside> open = Optional.empty();
    for (String line : lines) {
      if (open.filter(aside -> aside.item().matcher(line).lookingAt()).isEmpty()) {
        kept.add(line);
        open = ASIDES.stream().filter(each -> each.heading().matcher(line).matches()).findFirst();
      }
    }
    return kept;
  }

  private List<FieldList> listsOfOneNameALine(List<String> lines) {
    List<FieldList> lists = new ArrayList<>();
    List<LegendEntry> described = new ArrayList<>();
    List<LegendEntry> bare = new ArrayList<>();
    for (int at = 0; at < lines.size(); at++) {
      Matcher item = ITEM.matcher(lines.get(at));
      if (item.matches() && declared.find(item.group(1)).isPresent()) {
        described.add(declared.name(item.group(1)));
        bare.add(item.group(2) == null ? described.getLast() : LegendEntry.NOTHING);
      }
      List<String> below = lines.subList(at + 1, lines.size());
      if (below.size() > 1 && OneLineLists.announcesList(lines.get(at))) {
        boolean isAll = below.size() == declared.count();
        List<LegendEntry> entries = below.stream().limit(declared.count()).map(this::item).toList();
        lists.add(new FieldList(entries, true, isAll));
      }
    }
    boolean describesAll =
        described.size() == declared.count()
            && LegendEntry.countNamed(described) == described.size();
    lists.add(new FieldList(describesAll ? described : bare, true, false));
    return lists;
  }

  private LegendEntry item(String line) {
    return DeclaredNames.isSentence(line) ? LegendEntry.NOTHING : declared.name(line);
  }

  private void refuseOtherOrder(List<FieldList> lists, String subject, String pronoun) {
    for (FieldList list : lists) {
      list.misplaced()
          .ifPresent(found -> {
            String column = declared.columns().get(found.column());
            String place =
                list.hasPositions()
                    ? "%s is field %d there".formatted(column, found.field() + 1)
                    : column + " comes too late there";
            throw new BadFieldException(
                0,
                "%s another order: %s, but is column %d of %s"
                    .formatted(subject, place, found.column() + 1, directive.schema().relation()),
                ("Declare the columns in the file's order, or give each one's position, counted"
                     + " from 0, as in columns=\"1:0\". If %s only a remark, give the positions in"
                     + " order.")
                    .formatted(pronoun));
          });
    }
  }
}
