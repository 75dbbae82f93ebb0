package org.accrete.compiler.link;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a query says about its program, besides the text.
 *
 * @param parameters values by name, written as on a command line: symbols need no quotes
 * @param only the relations to write instead of the program's outputs, if there are any
 * @param supplied the relations whose rows come with the query
 * @param datasets those in which the program's inputs are looked for
 * @param use by relation, the data set to take it from, for a name that several have
 */
public record LinkOptions(
    Map<String, String> parameters,
    List<String> only,
    Set<String> supplied,
    List<String> datasets,
    Map<String, String> use) {
  public static final LinkOptions NONE =
      new LinkOptions(Map.of(), List.of(), Set.of(), List.of(), Map.of());
}
