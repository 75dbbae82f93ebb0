package org.accrete.compiler.planner.logical;

import java.util.Arrays;
import java.util.Locale;

/**
 * Names the relations that the planner adds to a program. Such a name is a label, which is all that
 * people are shown, and a suffix that tells relations with the same label apart.
 *
 * <p>A table is found again by its relation's name alone, so before anything runs each suffix is
 * replaced by a {@link StructuralIdentity}.
 */
public final class RelationNames {
  /** Begins the suffix. No name in a user's program has it. */
  public static final String SUFFIX = "~";

  private final String scope;
  private int issued;

  /** Supplies with different scopes never give the same name. */
  public RelationNames(String scope) {
    this.scope = scope;
  }

  /** A new name. The label is a format, whose arguments are relations. */
  public String next(String label, Object... relations) {
    Object[] labels = Arrays.stream(relations).map(each -> label(each.toString())).toArray();
    return String.format(Locale.ROOT, label, labels) + SUFFIX + scope + "-" + issued++;
  }

  /**
   * Names a helper of a relation, shown as {@code relation.purpose}. A component's relation may
   * have just that name, so a suffix keeps the two apart.
   */
  public static String helper(String relation, String purpose) {
    return relation + (relation.matches("[\\w?.]+") ? SUFFIX + "0" : "") + "." + purpose;
  }

  public static boolean isGenerated(String name) {
    return name.contains(SUFFIX);
  }

  /** The name without its suffixes. */
  public static String label(String name) {
    return isGenerated(name) ? name.replaceAll(SUFFIX + "[\\w-]+", "") : name;
  }
}
