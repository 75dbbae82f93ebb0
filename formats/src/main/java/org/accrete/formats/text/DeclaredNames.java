package org.accrete.formats.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.formats.common.ColumnNames;

/** Finds a relation's columns in the words of a comment, however those are joined or spelt. */
final class DeclaredNames {
  private static final int MOST_WORDS_IN_A_NAME = 6;

  /** {@code FromNodeID} and {@code from_node_id} are three words each. */
  private static final Pattern WORD =
      Pattern.compile("\\p{Lu}++(?!\\p{Ll})\\d*+|\\p{Lu}?[\\p{L}\\d&&[^\\p{Lu}]]++|\\p{Lu}");

  /** A name, which ends at punctuation, at a wide gap or before a preposition. */
  private static final Pattern PHRASE =
      Pattern.compile(
          "(?i)(?:(?:the|an?) (?=\\p{L}))?([\\p{L}\\d_]++(?:["
              + " .-](?!(?:of|in|at|for|from|to|by|per|with) [^ ])[\\p{L}\\d_]++){0,8})");

  private static final Pattern SENTENCE =
      Pattern.compile("(?i)\\W*+(?:\\w++ ){1,3}(?:is|are|was|were|has|have|may|must|can|will) ");

  private final List<String> columns;
  private final Map<String, Integer> positions = new HashMap<>();

  /** Whether two columns differ only in case or underscores, as {@code z} and {@code Z} do. */
  private final boolean spellingCounts;

  DeclaredNames(List<String> columns) {
    this.columns = columns;
    spellingCounts = columns.stream().map(ColumnNames::plain).distinct().count() < columns.size();
    for (int column = 0; column < columns.size(); column++) {
      positions.put(key(columns.get(column)), column);
    }
  }

  int count() {
    return columns.size();
  }

  List<String> columns() {
    return columns;
  }

  /** A quick test, which passes every text that mentions a column. */
  boolean mayBeIn(String text) {
    String letters = text.replaceAll("[^\\p{L}\\d]", "").toLowerCase(Locale.ROOT);
    return columns.stream().map(ColumnNames::plain).anyMatch(letters::contains);
  }

  /** The column that has just this name. */
  Optional<Integer> find(String name) {
    String key = key(name);
    return Optional.ofNullable(positions.get(key))
        .or(() -> Optional.ofNullable(positions.get(key.replaceFirst("(?<=..)s$", ""))))
        .or(() -> Optional.ofNullable(positions.get(key.replaceFirst("(?<=..)es$", ""))));
  }

  static boolean isSentence(String text) {
    return SENTENCE.matcher(text).lookingAt();
  }

  /** Reads the name with which a text begins, and not the description after it. */
  LegendEntry name(String text) {
    String phrase = PHRASE.matcher(text).results().findFirst().map(it -> it.group(1)).orElse("");
    Optional<Integer> whole = find(phrase);
    if (whole.isPresent()) {
      return new LegendEntry(Set.of(whole.get()), Set.of(whole.get()));
    }
    List<String> words = words(phrase);
    // Anything has an id, so a "host id" need not be the column id.
    Optional<Integer> last =
        words.isEmpty() || words.getLast().equalsIgnoreCase("id")
            ? Optional.empty()
            : find(words.getLast());
    return new LegendEntry(last.stream().collect(Collectors.toSet()), among(words));
  }

  /** Reads the description too, unless the name settles the matter. */
  LegendEntry description(String text) {
    LegendEntry name = name(text);
    if (!name.named().isEmpty()) {
      return name;
    }
    String nouns = text.replaceAll("(?<=\\w) (?:from|to|in|by)(?= \\w)", "");
    return name.and(new LegendEntry(Set.of(), among(words(nouns))));
  }

  /** The columns of which a word may be the short form, as "snap" is. */
  LegendEntry shortForm(String word) {
    return new LegendEntry(
        Set.of(),
        IntStream.range(0, count())
            .filter(
                column -> !key(word).isEmpty() && key(columns.get(column)).startsWith(key(word)))
            .boxed()
            .collect(Collectors.toSet()));
  }

  private Set<Integer> among(List<String> words) {
    Set<Integer> found = new HashSet<>();
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 1; to <= Math.min(words.size(), from + MOST_WORDS_IN_A_NAME); to++) {
        find(String.join("_", words.subList(from, to))).ifPresent(found::add);
      }
    }
    return found;
  }

  private static List<String> words(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  private String key(String name) {
    return spellingCounts ? name : ColumnNames.plain(name.replaceAll("[ .-]", ""));
  }
}
