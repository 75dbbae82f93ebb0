package org.accrete.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.control.api.Profile;
import org.accrete.core.wire.Tag;

/**
 * What many small queries that have ended have in common: most of their text, and the rules that
 * their profiles name. These would be nine tenths of what the coordinators keep of each.
 *
 * @param id that of the first query to use it
 */
@Tag(71)
public record SharedProgram(@Tag(1) long id, @Tag(2) String text, @Tag(3) List<NamedRule> rules)
    implements CatalogueEntry {
  private static final int FIGURES_PER_RULE = 4;

  /** As a {@link Profile.RuleCost} has it. */
  public record NamedRule(@Tag(1) String text, @Tag(2) int line) {
    public static NamedRule of(Profile.RuleCost cost) {
      return new NamedRule(cost.rule(), cost.line());
    }
  }

  /**
   * How one query differs from a shared program.
   *
   * @param prefix how many characters its text begins with that the shared one does
   * @param costs for each rule of its profile: the rule's position, and its three figures
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Difference(
      @Tag(1) long program,
      @Tag(2) int prefix,
      @Tag(3) String middle,
      @Tag(4) int suffix,
      @Tag(5) long[] costs) {}

  /** Of a query whose profile names only these {@link #rules}. */
  public Difference differenceOf(String other, List<Profile.RuleCost> profile) {
    int common = Math.min(text.length(), other.length());
    int prefix = 0;
    while (prefix < common && text.charAt(prefix) == other.charAt(prefix)) {
      prefix++;
    }
    int suffix = 0;
    while (prefix + suffix < common
        && text.charAt(text.length() - 1 - suffix) == other.charAt(other.length() - 1 - suffix)) {
      suffix++;
    }
    // Half of a character could not be stored.
    prefix -= prefix > 0 && Character.isHighSurrogate(other.charAt(prefix - 1)) ? 1 : 0;
    suffix -= suffix > 0 && Character.isLowSurrogate(other.charAt(other.length() - suffix)) ? 1 : 0;
    long[] costs =
        profile.stream()
            .flatMapToLong(cost ->
                LongStream.of(
                    rules.indexOf(NamedRule.of(cost)), cost.nanos(), cost.derived(), cost.joined()))
            .toArray();
    return new Difference(
        id, prefix, other.substring(prefix, other.length() - suffix), suffix, costs);
  }

  public String textOf(Difference query) {
    return text.substring(0, query.prefix)
        + query.middle
        + text.substring(text.length() - query.suffix);
  }

  public List<Profile.RuleCost> profileOf(Difference query) {
    List<Profile.RuleCost> profile = new ArrayList<>();
    long[] costs = query.costs;
    for (int at = 0; at < costs.length; at += FIGURES_PER_RULE) {
      NamedRule rule = rules.get((int) costs[at]);
      profile.add(
          new Profile.RuleCost(rule.text, rule.line, costs[at + 1], costs[at + 2], costs[at + 3]));
    }
    return profile;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.SHARED_PROGRAM, id);
  }
}
