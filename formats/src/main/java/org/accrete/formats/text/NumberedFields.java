package org.accrete.formats.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Gathers the fields that comments number, from 0 or 1, on one line or on several: {@code 1:mass
 * 2:id}, {@code mass(1) id(2)}, {@code Column 1 is the mass}.
 */
final class NumberedFields {
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?i)(?<![\\p{L}\\d_.^*/+-])(?:(col(?:umn)?|field|ttype|\\$|c(?=\\d++ ?[:=]))["
              + " ._#(\\[]{0,4})?(\\d{1,3})(?![\\p{L}\\d]|\\.\\d)(?= ?([:=]?))");

  private static final List<String> ORDINALS =
      List.of("first second third fourth fifth sixth seventh eighth ninth tenth".split(" "));
  private static final Pattern ORDINAL =
      Pattern.compile(
          "(?i)\\b(?:the )?(?:(%s)|(\\d)(?:st|nd|rd|th))\\b(?: col(?:umn)?\\b| field\\b)?"
              .formatted(String.join("|", ORDINALS)));
  private static final Pattern SPEAKS_OF_COLUMNS =
      Pattern.compile("(?i)\\b(?:col|column|field)\\b");

  private static final Pattern BRACKETS = Pattern.compile("[(\\[]([^()\\[\\]]*+)[)\\]]");
  private static final Pattern LETTER = Pattern.compile("\\p{L}");
  private static final Pattern LINKING_WORDS =
      Pattern.compile("(?i)^[\\W_]*+(?:(?:is|and|has|holds|contains|gives) )?");

  private final DeclaredNames declared;
  private final SortedMap<Integer, LegendEntry> listed = new TreeMap<>();

  /** These may also be settings, as in {@code weight = 1}. */
  private final SortedMap<Integer, LegendEntry> namesBeforeNumbers = new TreeMap<>();

  private boolean saysColumn;

  NumberedFields(DeclaredNames declared) {
    this.declared = declared;
  }

  /** Returns whether the line is itself a list with a number before each name. */
  boolean add(String comment) {
    String line = withoutUnits(withoutOrdinals(comment));
    List<MatchResult> numbers = numbers(line);
    if (numbers.isEmpty()) {
      return false;
    }
    String before = line.substring(0, numbers.getFirst().start());
    boolean isExplicit = numbers.getFirst().group(1) != null;
    boolean namesFollow = hasLetter(line.substring(numbers.getLast().end()));
    if (namesFollow && !isExplicit && hasLetter(before) && !OneLineLists.isLabel(before)) {
      return false;
    }
    saysColumn |= isExplicit;
    for (int each = 0; each < numbers.size(); each++) {
      MatchResult number = numbers.get(each);
      int previous = each > 0 ? numbers.get(each - 1).end() : 0;
      int next = each + 1 < numbers.size() ? numbers.get(each + 1).start() : line.length();
      String text =
          namesFollow
              ? line.substring(number.end(), next)
              : OneLineLists.afterLabel(line.substring(previous, number.start()));
      text = LINKING_WORDS.matcher(text).replaceFirst("");
      LegendEntry entry =
          isExplicit
              ? declared.description(text.replaceFirst("(?i) (?:is|are)\\b.*", ""))
              : DeclaredNames.isSentence(text) ? LegendEntry.NOTHING : declared.description(text);
      (namesFollow || isExplicit ? listed : namesBeforeNumbers)
          .merge(valueOf(number), entry, LegendEntry::and);
    }
    return namesFollow && numbers.size() > 1;
  }

  List<FieldList> lists() {
    List<FieldList> lists = new ArrayList<>();
    int first = firstNumber(listed);
    if (saysColumn || (listed.containsKey(first) && listed.containsKey(first + 1))) {
      lists.add(new FieldList(inOrder(listed), true, true));
    }
    List<LegendEntry> settings = inOrder(namesBeforeNumbers);
    if (namesBeforeNumbers.size() == declared.count() && LegendEntry.countNamed(settings) >= 2) {
      lists.add(new FieldList(settings, true, true));
    }
    return lists;
  }

  private List<LegendEntry> inOrder(SortedMap<Integer, LegendEntry> entries) {
    return IntStream.rangeClosed(firstNumber(entries), entries.isEmpty() ? 0 : entries.lastKey())
        .mapToObj(number -> entries.getOrDefault(number, LegendEntry.NOTHING))
        .toList();
  }

  /** A line such as "0 means none" does not shift a list that ends at the number of columns. */
  private int firstNumber(SortedMap<Integer, LegendEntry> entries) {
    LegendEntry zeroth = entries.get(0);
    return zeroth != null
            && !(zeroth.mentioned().isEmpty() && entries.containsKey(declared.count()))
        ? 0
        : 1;
  }

  /** Those that go on counting. Any others belong to a description. */
  private List<MatchResult> numbers(String line) {
    List<MatchResult> numbers = new ArrayList<>();
    for (MatchResult number : NUMBER.matcher(line).results().toList()) {
      boolean counts =
          numbers.isEmpty()
              || valueOf(number) == valueOf(numbers.getLast()) + 1
              || number.group(1) != null
              || !number.group(3).isEmpty();
      if (counts && valueOf(number) <= declared.count() + 1) {
        numbers.add(number);
      }
    }
    return numbers;
  }

  private String withoutUnits(String line) {
    return BRACKETS
        .matcher(line)
        .replaceAll(brackets ->
            NUMBER.matcher(brackets.group(1)).matches() || isName(brackets.group(1)) ? "$0" : ";");
  }

  private boolean isName(String text) {
    return declared.find(text).isPresent() || NUMBER.matcher(text).results().count() > 1;
  }

  private static String withoutOrdinals(String line) {
    if (!SPEAKS_OF_COLUMNS.matcher(line).find()) {
      return line;
    }
    return ORDINAL
        .matcher(line)
        .replaceAll(ordinal ->
            "column "
                + Optional.ofNullable(ordinal.group(1))
                    .map(
                        word -> String.valueOf(ORDINALS.indexOf(word.toLowerCase(Locale.ROOT)) + 1))
                    .orElse("$2"));
  }

  private static int valueOf(MatchResult number) {
    return Integer.parseInt(number.group(2));
  }

  private static boolean hasLetter(String text) {
    return LETTER.matcher(text).find();
  }
}
