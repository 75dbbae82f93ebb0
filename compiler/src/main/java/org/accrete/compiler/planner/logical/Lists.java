package org.accrete.compiler.planner.logical;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** The few operations on short immutable lists that planning is made of. */
public final class Lists {
  private Lists() {}

  public static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return List.copyOf(both);
  }

  public static <T> List<T> plus(List<T> list, T last) {
    return concat(list, List.of(last));
  }

  /** Without the first occurrence of the element. */
  public static <T> List<T> minus(List<T> list, T element) {
    List<T> rest = new ArrayList<>(list);
    rest.remove(element);
    return List.copyOf(rest);
  }

  public static <T> List<T> without(List<T> list, Collection<T> elements) {
    return list.stream().filter(element -> !elements.contains(element)).toList();
  }

  public static boolean hasRepeats(List<?> list) {
    return list.stream().distinct().count() < list.size();
  }

  public static <T> List<T> pick(List<T> list, List<Integer> positions) {
    return positions.stream().map(list::get).toList();
  }

  /** Where each element first occurs in the list, or -1. */
  public static <T> List<Integer> positions(List<T> list, List<T> elements) {
    return elements.stream().map(list::indexOf).toList();
  }

  public static <T> List<T> ofKind(Class<T> kind, List<?> list) {
    return list.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public static String commas(List<?> list) {
    return list.stream().map(Object::toString).collect(joining(","));
  }
}
