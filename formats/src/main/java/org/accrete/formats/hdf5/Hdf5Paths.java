package org.accrete.formats.hdf5;

import io.jhdf.HdfFile;
import io.jhdf.api.Dataset;
import io.jhdf.api.Group;
import io.jhdf.api.Node;
import io.jhdf.links.SoftLink;
import io.jhdf.object.datatype.CompoundDataType;
import io.jhdf.object.datatype.CompoundDataType.CompoundDataMember;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.ReaderGuard;

/**
 * Finds columns in an open file by paths such as {@code Group/Dataset}, {@code Compound/Member} and
 * {@code SourcePosition[2]}. Paths are walked here, a step at a time, because the library would
 * follow a link into another file, which the user may not be allowed to read.
 */
record Hdf5Paths(ReaderGuard guard, HdfFile file, TreeFormatPreset preset) {
  private static final Pattern PATH = Pattern.compile("(?s)(.*/)?([^/]*?)(?:\\[(\\d{1,6})])?");
  private static final int MOST_LINKS = 16;

  List<Hdf5Column> columns(FileDirective directive) {
    String group =
        directive
            .option("group")
            .or(() -> preset.groups().stream().filter(children(file)::containsKey).findFirst())
            .orElse("/");
    Node base = walk(file, group, 0);
    List<String> paths = directive.wantedColumns();
    return IntStream.range(0, paths.size())
        .mapToObj(i -> column(base, paths.get(i), directive.heading().types().get(i)))
        .toList();
  }

  private Hdf5Column column(Node base, String path, Type declared) {
    Matcher parts = PATH.matcher(path);
    if (!parts.matches()) {
      throw new AssertionError("every string is a path");
    }
    Node parent = parts.group(1) == null ? base : walk(base, parts.group(1), 0);
    int component = parts.group(3) == null ? Hdf5Column.WHOLE : Integer.parseInt(parts.group(3));
    if (parent instanceof Dataset table && table.getDataType() instanceof CompoundDataType type) {
      List<CompoundDataMember> members = type.getMembers();
      int found =
          names(members.stream().map(CompoundDataMember::getName).toList()).find(parts.group(2));
      return Hdf5Column.member(guard.file(), table, members.get(found), component, declared);
    }
    Node node = child(parent, parts.group(2), 0);
    if (node instanceof Dataset dataset) {
      return Hdf5Column.dataset(guard.file(), dataset, component, declared);
    }
    throw error(node.getPath() + " is not a dataset", "Name a dataset in it, as Group/Dataset.");
  }

  private Node walk(Node from, String path, int links) {
    Node node = path.startsWith("/") ? file : from;
    for (String step : path.split("/", -1)) {
      node = step.isEmpty() ? node : child(node, step, links);
    }
    return node;
  }

  private Node child(Node parent, String name, int links) {
    if (!(parent instanceof Group group)) {
      throw error(parent.getPath() + " is not a group", "Check the path, with h5ls -r.");
    }
    Map<String, Node> children = children(group);
    List<String> names = List.copyOf(children.keySet());
    Node child = children.getOrDefault(names.get(names(names).find(name)), group);
    if (child instanceof SoftLink link && links < MOST_LINKS) {
      return walk(group, link.getTargetPath(), links + 1);
    }
    if (child.isLink()) {
      throw error(
          child.getPath() + " links to another file, or in a circle",
          "Load the file that holds the data itself.");
    }
    return child;
  }

  private Map<String, Node> children(Group group) {
    return guard.call("the group " + group.getPath(), group::getChildren);
  }

  private ColumnNames names(List<String> names) {
    return new ColumnNames(guard.file(), names, preset.synonyms());
  }

  private InputError error(String problem, String remedy) {
    return new InputError(guard.file().toString(), problem, remedy);
  }
}
