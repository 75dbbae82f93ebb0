package org.accrete.core.simulation;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;

/**
 * Chooses fields of a simulation's files, as {@code Group/*} or {@code PartType1/Coordinates} does.
 * Each field becomes a relation, whose name begins with that of its table.
 */
public record FieldPattern(String table, String dataset) {
  public static final String GROUPS = "Group";
  public static final String SUBHALOES = "Subhalo";
  public static final String PARTICLES = "PartType";

  private static final int MOST_PATTERNS = 1000;
  private static final int MOST_TYPES = 32;
  private static final Pattern SYNTAX = Pattern.compile("/?(?:([\\w*]{1,100})/)?([^/]{1,200})");
  private static final Pattern TABLE_IN_NAME =
      Pattern.compile("Group|Subhalo|PartType\\d{1,2}(?=_)");

  public static FieldPattern parse(String text) {
    Matcher parts = SYNTAX.matcher(text.strip());
    FieldPattern pattern =
        parts.matches()
            ? new FieldPattern(
                requireNonNullElse(parts.group(1), "*").replace("Groups", GROUPS), parts.group(2))
            : new FieldPattern("", "");
    if (pattern.tables().isEmpty()) {
      throw new InputError(
          "--fields",
          "'%.60s' names no field of groups, subhaloes or particles"
              .formatted(text.replaceAll("\\p{Cc}", "?")),
          "Write something like Group/Group_M_Crit200, Subhalo/* or PartType1/Coordinates. The"
              + " header is always loaded.");
    }
    return pattern;
  }

  /** The same choice, always spelled in the same way. */
  public static List<String> canonical(List<String> patterns) {
    if (patterns.size() > MOST_PATTERNS) {
      throw new InputError("--fields", "it has more than " + MOST_PATTERNS + " names", "Use *.");
    }
    return patterns.stream().map(each -> parse(each).toString()).distinct().sorted().toList();
  }

  public static String relation(String table, String dataset) {
    return (dataset.startsWith(table) && !table.startsWith(PARTICLES) && !dataset.equals(table)
            ? dataset
            : table + "_" + dataset)
        .replaceAll("\\W", "_");
  }

  /** The table that a relation of this name would be a field of, or an empty string. */
  public static String tableOf(String relation) {
    Matcher prefix = TABLE_IN_NAME.matcher(relation);
    return prefix.lookingAt() ? prefix.group() : "";
  }

  /**
   * Whether a relation of this name may be a field, or the list of groups that goes with theirs.
   */
  public static boolean isField(String relation) {
    return !tableOf(relation).isEmpty();
  }

  /** Whether a load of these patterns gives the relation, if the files have it. */
  public static boolean anyGives(List<String> patterns, String relation) {
    return patterns.stream()
        .map(FieldPattern::parse)
        .anyMatch(each ->
            relation.equals(GROUPS) ? each.tables().contains(GROUPS) : each.chooses(relation));
  }

  static int typeOf(String table) {
    return Integer.parseInt(table.substring(PARTICLES.length()));
  }

  /** Whether it names one dataset. */
  public boolean isExact() {
    return !dataset.contains("*");
  }

  public List<String> tables() {
    return Stream.concat(
            Stream.of(GROUPS, SUBHALOES),
            IntStream.range(0, MOST_TYPES).mapToObj(type -> PARTICLES + type))
        .filter(name -> matches(table, name))
        .toList();
  }

  /** Whether it chooses the field that has this relation. */
  public boolean chooses(String relation) {
    String of = tableOf(relation);
    String plain = dataset.replaceAll("[^\\w*]", "_");
    return !of.isEmpty()
        && !of.equals(relation)
        && matches(table, of)
        && ((!of.startsWith(PARTICLES) && matches(plain, relation))
            || matches(of + "_" + plain, relation));
  }

  @Override
  public String toString() {
    return table + "/" + dataset;
  }

  /** Takes each piece between the stars at its first place, so no pattern takes long. */
  private static boolean matches(String glob, String name) {
    String[] pieces = glob.split("\\*", -1);
    int at = name.startsWith(pieces[0]) ? pieces[0].length() : -1;
    for (int piece = 1; piece < pieces.length - 1 && at >= 0; piece++) {
      at = name.indexOf(pieces[piece], at);
      at += at < 0 ? 0 : pieces[piece].length();
    }
    return pieces.length == 1
        ? name.equals(glob)
        : at >= 0 && name.substring(at).endsWith(pieces[pieces.length - 1]);
  }
}
