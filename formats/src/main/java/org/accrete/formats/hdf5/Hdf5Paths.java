package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.CompoundDataType;
import io.jhdf.object.datatype.CompoundDataType.CompoundDataMember;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;

/**
 * Finds a directive's columns in an open file, by paths such as {@code Group/Dataset}, {@code
 * Compound/Member} and {@code Position[2]}. Each step is matched as {@link ColumnNames} does.
 */
record Hdf5Paths(Hdf5Object root, FileDirective directive, TreeFormatPreset preset) {
  private static final Pattern PATH = Pattern.compile("(?s)(.*/)?([^/]*?)(?:\\[(\\d{1,6})])?");

  /** A path in its three pieces, of which the first may be empty. */
  private record ColumnPath(String parent, String name, int component) {
    static ColumnPath of(String path) {
      Matcher parts = PATH.matcher(path);
      if (!parts.matches()) {
        throw new AssertionError("every string is a path");
      }
      return new ColumnPath(
          Objects.requireNonNullElse(parts.group(1), ""),
          parts.group(2),
          parts.group(3) == null ? Hdf5Column.WHOLE : Integer.parseInt(parts.group(3)));
    }
  }

  List<Hdf5Column> columns() {
    List<String> paths = directive.wantedColumns();
    List<Hdf5Column> columns =
        IntStream.range(0, paths.size())
            .mapToObj(i -> column(ColumnPath.of(paths.get(i)), directive.declared(i)))
            .toList();
    ColumnNames.requireDistinct(
        root.guard().file(), paths, columns.stream().map(Hdf5Column::place).toList());
    return columns;
  }

  /** The names in the directive's group, or those of its members if it is a compound dataset. */
  List<String> namesInGroup() {
    if (!has(root, absolute(""))) {
      return List.of();
    }
    Hdf5Object group = walk(absolute(""));
    return group.isDataset()
        ? membersOf(group).stream().map(CompoundDataMember::getName).toList()
        : group.names();
  }

  /** Whether the file has any of the columns. Codes leave all of them out of an empty chunk. */
  boolean hasAnyColumn() {
    return directive.wantedColumns().stream()
        .map(ColumnPath::of)
        .anyMatch(path -> has(root, absolute(path.parent) + "/" + path.name));
  }

  /** Each as {@code /Group}, spelt as in the file if it is there. The root's is empty. */
  Set<String> groupsOfColumns() {
    return directive.wantedColumns().stream()
        .map(path -> absolute(ColumnPath.of(path).parent))
        .map(group -> find(group).map(Hdf5Object::path).orElse(group))
        .map(group -> steps(group).stream().map(step -> "/" + step).collect(Collectors.joining()))
        .collect(Collectors.toSet());
  }

  /** The lengths of the datasets that have rows, by path, from the root downwards. */
  Map<String, Long> rowsOfDatasets() {
    Map<String, Long> found = new LinkedHashMap<>();
    Deque<String> groups = new ArrayDeque<>(List.of(""));
    for (int count = 0; count < Hdf5Inspection.MOST_GROUPS && !groups.isEmpty(); count++) {
      String path = groups.remove();
      Hdf5Object group = root.find(path).orElseThrow();
      for (String name : group.names()) {
        group
            .find(name)
            .ifPresent(child -> {
              long[] shape = child.isDataset() ? Hdf5View.shapeOf(child) : new long[0];
              if (!child.isDataset()) {
                groups.add(path + "/" + name);
              } else if (shape.length > 0 && Arrays.stream(shape).allMatch(length -> length > 0)) {
                found.put(path + "/" + name, shape[0]);
              }
            });
      }
    }
    return found;
  }

  /**
   * One value of an attribute, named as {@code Header/Time} or {@code Header/MassTable[1]}. The
   * path starts from the directive's group if the attribute is there, and otherwise from the root.
   */
  Object attribute(String text) {
    ColumnPath path = ColumnPath.of(text);
    Optional<Hdf5Object> inGroup = find(absolute(path.parent));
    Hdf5Object owner =
        inGroup
            .filter(each -> names(each.attributeNames()).search(path.name).isPresent())
            .or(() -> find(path.parent))
            .or(() -> inGroup)
            .orElseGet(() -> walk(path.parent));
    List<String> names = owner.attributeNames();
    List<Object> values = owner.attribute(names.get(names(names).find(path.name))).orElseThrow();
    if (path.component == Hdf5Column.WHOLE ? values.size() != 1 : path.component >= values.size()) {
      throw root.error(
          "the attribute " + text + " has " + values.size() + " values",
          "Choose one by its position, counted from 0, as in @Header/MassTable[1].");
    }
    return values.get(Math.max(0, path.component));
  }

  private Hdf5Column column(ColumnPath path, DeclaredColumn declared) {
    Hdf5Object parent = walk(absolute(path.parent));
    if (parent.isDataset() && Hdf5View.typeOf(parent) instanceof CompoundDataType) {
      return Hdf5Column.of(
          parent, path.component, (stored, component) -> member(stored, path, component, declared));
    }
    Hdf5Object dataset = child(parent, path.name);
    List<String> names = parent.names();
    String mask = names.get(names(names).find(path.name)) + ColumnConversion.MASK_SUFFIX;
    return parent
        .find(mask)
        .filter(_ -> !isWanted(path.parent, mask))
        .map(flags -> MaskedColumn.of(dataset, path.component, declared, flags))
        .orElseGet(() -> Hdf5Column.of(dataset, path.component, declared));
  }

  private Hdf5Column member(
      Hdf5Object dataset, ColumnPath path, int component, DeclaredColumn declared) {
    List<CompoundDataMember> members = membersOf(dataset);
    CompoundDataMember found =
        members.get(
            names(members.stream().map(CompoundDataMember::getName).toList()).find(path.name));
    StoredColumn column = new StoredColumn(dataset, Optional.of(found), component, declared);
    String mask = found.getName() + ColumnConversion.MASK_SUFFIX;
    if (!isWanted(path.parent, mask)) {
      members.stream()
          .filter(member -> member.getName().equals(mask))
          .forEach(flags -> column.maskWith(flags, component));
    }
    return column;
  }

  private static List<CompoundDataMember> membersOf(Hdf5Object dataset) {
    return Hdf5View.typeOf(dataset) instanceof CompoundDataType type
        ? type.getMembers()
        : List.of();
  }

  private boolean isWanted(String parent, String name) {
    return directive.wantedColumns().stream()
        .map(ColumnPath::of)
        .map(path -> ColumnNames.plain(path.parent + path.name))
        .anyMatch(ColumnNames.plain(parent + name)::equals);
  }

  private String absolute(String path) {
    String group =
        directive
            .option("group")
            .or(() -> preset.groups().stream().filter(root.names()::contains).findFirst())
            .orElse("");
    return path.startsWith("/") ? path : group + "/" + path;
  }

  /** A path that goes on into a dataset counts: it names a member, or is an error to report. */
  private boolean has(Hdf5Object from, String path) {
    Hdf5Object object = from;
    for (String step : steps(path)) {
      if (object.isDataset()) {
        return true;
      }
      if (names(object.names()).search(step).isEmpty()) {
        return false;
      }
      object = child(object, step);
    }
    return true;
  }

  private Optional<Hdf5Object> find(String path) {
    Optional<Hdf5Object> found = Optional.of(root);
    for (String step : steps(path)) {
      found =
          found
              .filter(each -> !each.isDataset() && names(each.names()).search(step).isPresent())
              .map(parent -> child(parent, step));
    }
    return found;
  }

  private Hdf5Object walk(String path) {
    Hdf5Object object = root;
    for (String step : steps(path)) {
      object = child(object, step);
    }
    return object;
  }

  private Hdf5Object child(Hdf5Object parent, String wanted) {
    if (parent.isDataset()) {
      throw root.error(parent.path() + " is not a group", "Check the path, with h5ls -r.");
    }
    List<String> names = parent.names();
    String name = names.get(names(names).find(wanted));
    return parent
        .find(name)
        .orElseThrow(() -> root.error(name + " links to nothing", "Check the path, with h5ls -r."));
  }

  private ColumnNames names(List<String> names) {
    return new ColumnNames(root.guard().file(), names, preset.synonyms());
  }

  private static List<String> steps(String path) {
    return Arrays.stream(path.split("/", -1)).filter(step -> !step.isEmpty()).toList();
  }
}
