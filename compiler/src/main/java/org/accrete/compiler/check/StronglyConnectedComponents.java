package org.accrete.compiler.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The strongly connected components of a graph, by the path-based algorithm. It keeps a stack of
 * its own, since a chain of relations may be longer than the thread's is deep.
 */
public final class StronglyConnectedComponents<T> {
  private record Visit<T>(int place, Iterator<T> successors) {}

  private static final int FINISHED = -1;

  private final Function<T, Set<T>> successors;
  private final List<T> open = new ArrayList<>();
  private final Map<T, Integer> placeInOpen = new HashMap<>();
  private final Deque<Integer> componentStarts = new ArrayDeque<>();
  private final Deque<Visit<T>> path = new ArrayDeque<>();
  private final List<List<T>> found = new ArrayList<>();

  private StronglyConnectedComponents(Function<T, Set<T>> successors) {
    this.successors = successors;
  }

  /** Each component comes after all those that it reaches. */
  public static <T> List<List<T>> of(List<T> vertices, Function<T, Set<T>> successors) {
    StronglyConnectedComponents<T> search = new StronglyConnectedComponents<>(successors);
    for (T vertex : vertices) {
      search.reach(vertex);
      while (!search.path.isEmpty()) {
        search.advance();
      }
    }
    return search.found;
  }

  private void reach(T vertex) {
    Integer place = placeInOpen.putIfAbsent(vertex, open.size());
    if (place == null) {
      componentStarts.push(open.size());
      path.push(new Visit<>(open.size(), successors.apply(vertex).iterator()));
      open.add(vertex);
    } else if (place != FINISHED) {
      while (componentStarts.element() > place) {
        componentStarts.pop();
      }
    }
  }

  private void advance() {
    if (path.element().successors().hasNext()) {
      reach(path.element().successors().next());
    } else if (path.pop().place() == componentStarts.element()) {
      List<T> component = open.subList(componentStarts.pop(), open.size());
      component.forEach(member -> placeInOpen.put(member, FINISHED));
      found.add(List.copyOf(component));
      component.clear();
    }
  }
}
