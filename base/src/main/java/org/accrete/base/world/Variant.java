package org.accrete.base.world;

/**
 * The designs that lost, kept for one commit so that they can be measured. Start every node with,
 * for example, {@code -Daccrete.variant=unmerged,whole-hubs}.
 */
public final class Variant {
  /** No sent-cache, and every improvement fires, in order of arrival. */
  public static final boolean UNMERGED = has("unmerged");

  /** Facts fire in order of arrival. */
  public static final boolean FIRST_COME = UNMERGED || has("first-come");

  public static final boolean WHOLE_HUBS = has("whole-hubs");

  /** Hubs fire without settling. */
  public static final boolean EAGER_HUBS = FIRST_COME || has("eager-hubs");

  /** What a round derives fires only once the whole cluster has finished that round. */
  public static final boolean BARRIER = has("barrier");

  public static final boolean NO_HORIZON = FIRST_COME || BARRIER || has("no-horizon");

  private Variant() {}

  private static boolean has(String name) {
    return System.getProperty("accrete.variant", "").contains(name);
  }
}
