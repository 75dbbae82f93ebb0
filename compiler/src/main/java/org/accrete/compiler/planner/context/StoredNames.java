package org.accrete.compiler.planner.context;

/** The names in {@link PlanningContext#stored} that are not those of a program's inputs. */
public final class StoredNames {
  private static final String FORMER = "former ";
  private static final String REMOVED = " removed from ";

  private StoredNames() {}

  /** A relation as an earlier query derived it, by the identity that the planner gave it then. */
  public static String former(String identity) {
    return FORMER + identity;
  }

  public static boolean isFormer(String name) {
    return name.startsWith(FORMER) && !name.startsWith(FORMER.strip() + REMOVED);
  }

  /**
   * The tombstones of one of the stored relations that are read under a name.
   *
   * @param relation as its segments' spans name it
   */
  public static String removed(String name, long relation) {
    return name + REMOVED + relation;
  }
}
