package org.accrete.formats.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The ways in which one comment can be read as a list of fields, with or without a label, units and
 * types: {@code mass id}, {@code Columns: mass [Msun], id}, {@code edge(to, from)}.
 */
record OneLineLists(DeclaredNames declared, TextDialect dialect) {
  static final String TYPE = "(?:u?int|float|double|long|number|unsigned|symbol|str|real)\\w*+";

  private static final String COLUMNS =
      "(?:col(?:umn)?s|(?:column|field)[ _]?(?:names|order|list)|fields|format|header|names|schema"
          + "|layout|variables|(?:each|every|per) (?:line|row))";

  /** Words that announce the columns. Without a colon they must begin the comment. */
  private static final Pattern ANNOUNCEMENT =
      Pattern.compile(
          ("(?i)\\b%1$s\\b(?:[^:=]{0,40}[:=]| (?:are|is|has|holds|contains|gives)\\b)|^(?:the"
                  + " )?%1$s\\b")
              .formatted(COLUMNS));

  /** A label of columns that are listed for another reason. */
  private static final Pattern OTHER_LABEL =
      Pattern.compile(
          "(?i)[\\w ]*\\b(?:sort\\w*|by|keys?|units?)\\b[^:=]*[:=]"
              + "|(?:\\w++ ){0,2}(?:sort|order|group)ed by ");

  private static final Pattern LABEL = Pattern.compile("^[^:=]*+[:=](?=.*\\p{L})");
  private static final Pattern ANNOTATION =
      Pattern.compile("(?i)(?<=\\w) *+(?:[(\\[][^()\\[\\]]*+[)\\]]|: ?" + TYPE + ")");
  private static final Pattern BRACKETED = Pattern.compile("[(\\[{]([^()\\[\\]{}]*+)[)\\]}]");
  private static final Pattern CLAUSE_END = Pattern.compile("[.;] | --? | # ");
  private static final Pattern LETTER_OR_DIGIT = Pattern.compile("[\\p{L}\\d]");

  private static final String BLANKS = "\\s++";
  private static final List<String> SEPARATORS =
      List.of("\t", "\\|", ";", ",? and |,", " {2,}+", BLANKS, "[^\\p{L}\\d_]++");

  static boolean isLabel(String text) {
    return text.matches("(?s).*[:=]\\W*") || ANNOUNCEMENT.matcher(text).find();
  }

  static String afterLabel(String text) {
    return LABEL.matcher(text).replaceFirst("");
  }

  /** Whether the lines below this one are a list of the columns. */
  static boolean announcesList(String line) {
    Matcher found = ANNOUNCEMENT.matcher(line);
    return found.find()
        && !LETTER_OR_DIGIT.matcher(line.substring(found.end())).find()
        && !OTHER_LABEL.matcher(line).lookingAt();
  }

  List<FieldList> of(String line) {
    List<FieldList> lists = new ArrayList<>();
    if (OTHER_LABEL.matcher(line).lookingAt()) {
      return lists;
    }
    Matcher announcement = ANNOUNCEMENT.matcher(line);
    boolean isAnnounced = announcement.find();
    if (isAnnounced) {
      String rest = line.substring(announcement.end());
      boolean hasColon = announcement.group().matches(".*[:=]");
      parts(rest).forEach(text -> read(text, hasColon).ifPresent(lists::add));
    }
    // A label is no field, but what looks like one may be the first name, before its type.
    int start = isAnnounced ? announcement.end() : line.length() - afterLabel(line).length();
    boolean isLabelled = declared.name(line.substring(0, start)).mentioned().isEmpty();
    Stream.concat(parts(line.substring(start)), isLabelled ? Stream.empty() : parts(line))
        .distinct()
        .forEach(text -> read(text, false).ifPresent(lists::add));
    ending(line).ifPresent(lists::add);
    return lists;
  }

  /** All the names at a line's end, as in "edges as to from weight". Two may be a phrase. */
  private Optional<FieldList> ending(String line) {
    List<String> words = split(line, SEPARATORS.getLast());
    List<String> last = words.subList(Math.max(0, words.size() - declared.count()), words.size());
    return declared.count() > 2
            && hasNamesAlone(String.join(" ", last))
            && !OTHER_LABEL.matcher(String.join(" ", words) + ":").lookingAt()
        ? Optional.of(new FieldList(entries(last), false, true))
        : Optional.empty();
  }

  /** The text, and those pieces of it that may be a list by themselves. */
  private Stream<String> parts(String text) {
    return Stream.concat(
        Stream.of(text),
        Stream.concat(
                CLAUSE_END.splitAsStream(text),
                BRACKETED.matcher(text).results().map(found -> found.group(1)))
            .filter(part -> part.length() < text.length() && hasNamesAlone(part)));
  }

  private boolean hasNamesAlone(String text) {
    List<String> words = split(ANNOTATION.matcher(text).replaceAll(""), SEPARATORS.getLast());
    return words.size() == declared.count()
        && words.stream().allMatch(word -> declared.find(word).isPresent());
  }

  private Optional<FieldList> read(String annotated, boolean isAnnounced) {
    String text =
        ANNOTATION.matcher(annotated.replaceAll("(?i)<tab>|\\\\t", "\t")).replaceAll("").strip();
    if (!dialect.delimiter().matches(" *")) {
      List<String> fields = Arrays.asList(text.split(Pattern.quote(dialect.delimiter()), -1));
      if (fields.size() == declared.count() && fields.stream().allMatch(OneLineLists::isWord)) {
        return Optional.of(new FieldList(entries(fields), true, true));
      }
    }
    for (String separator : SEPARATORS) {
      List<String> fields = split(text, separator);
      if (fields.size() == declared.count() && (isAnnounced || !isProse(fields))) {
        List<LegendEntry> entries = entries(fields);
        boolean isLikeRows =
            dialect.delimiter().matches(" *")
                && fields.stream().filter(field -> declared.find(field).isPresent()).count() >= 2;
        return Optional.of(new FieldList(entries, isAnnounced || isLikeRows, true));
      }
    }
    // One name may stand for a vector's several fields, and a last column may be optional.
    return SEPARATORS.stream()
        .filter(separator -> isAnnounced || separator.equals("\t"))
        .map(separator -> split(text, separator))
        .filter(fields -> fields.size() > 1)
        .findFirst()
        .filter(fields -> !isProse(fields))
        .map(fields -> new FieldList(entries(fields), true, false));
  }

  /** A header that is taken for a remark goes unchecked, so "in" is not evidence enough. */
  private boolean isProse(List<String> fields) {
    List<String> names = Stream.concat(declared.columns().stream(), Stream.of("in")).toList();
    return fields.stream()
            .anyMatch(each -> HeaderChecks.isNumeric(each) || DeclaredNames.isSentence(each))
        || new CommentedHeader(fields, false).readsAsSentence(names);
  }

  private List<LegendEntry> entries(List<String> fields) {
    List<LegendEntry> entries = fields.stream().map(declared::name).toList();
    return LegendEntry.countNamed(entries) < 2
        ? entries
        : fields.stream()
            .map(field ->
                declared.name(field).mentioned().isEmpty()
                    ? declared.shortForm(field)
                    : declared.name(field))
            .toList();
  }

  private static boolean isWord(String field) {
    return !field.strip().contains(" ") && !HeaderChecks.isNumeric(field.strip());
  }

  private static List<String> split(String text, String separator) {
    return Arrays.stream(text.split(separator))
        .map(String::strip)
        .filter(field -> LETTER_OR_DIGIT.matcher(field).find())
        .toList();
  }
}
