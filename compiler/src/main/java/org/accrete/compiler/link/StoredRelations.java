package org.accrete.compiler.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.RelationSchema;

/**
 * Writes the {@code .decl} and {@code .input} that a program may leave out for a stored relation,
 * and says which data set each input comes from if there are several.
 *
 * <p>Only a relation that the program does not derive is taken to be stored. So saving a program's
 * outputs beside its inputs never changes what it computes the next time.
 */
final class StoredRelations {
  /** A relation of a data set, which may not exist. */
  private record Location(String dataset, String relation) {
    Links.Lookup lookup(String name, Optional<List<String>> columns) {
      return new Links.Lookup(name, dataset, relation, columns);
    }
  }

  private final LinkOptions options;
  private final Function<String, List<RelationSchema>> catalogue;
  private final Map<String, List<RelationSchema>> fetched = new HashMap<>();
  private final Map<String, SourceSpan> mentioned = new LinkedHashMap<>();
  private final Map<String, Statement.Declaration> declarations = new HashMap<>();
  private final Set<String> declared = declarations.keySet();
  private final Set<String> derived = new HashSet<>();
  private final Set<String> inputs = new HashSet<>();

  /** The inputs for which the program itself names a data set. */
  private final Map<String, Location> located = new HashMap<>();

  /** All the data sets that it names for each of them. */
  private final Map<String, Set<String>> named = new HashMap<>();

  StoredRelations(
      List<Statement> program,
      LinkOptions options,
      Function<String, List<RelationSchema>> catalogue) {
    this.options = options;
    this.catalogue = catalogue;
    ClauseRewriter atoms =
        new ClauseRewriter() {
          @Override
          protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
            mention(atom.relation());
            if (isHead) {
              derived.add(atom.relation().text());
            }
            return atom;
          }
        };
    for (Statement statement : program) {
      switch (statement) {
        case Statement.Declaration declaration ->
            declarations.put(declaration.name().text(), declaration);
        case Statement.IoStatement io -> note(io);
        case Statement.Only only -> mention(only.relation());
        default -> atoms.rewrite(statement);
      }
    }
    long queries = program.stream().filter(Statement.Query.class::isInstance).count();
    IntStream.rangeClosed(1, (int) queries)
        .mapToObj(Statement.Query::relation)
        .forEach(derived::add);
    options.only().forEach(name -> mentioned.putIfAbsent(name, Linker.option("outputs", name)));
  }

  /** A declared relation that is found nowhere is left as it is, for the leader to report. */
  List<String> statements() {
    if (options.datasets().size() > 1) {
      options.datasets().forEach(this::relationsOf);
    }
    options.use().forEach(this::requireUsable);
    return mentioned.keySet().stream().flatMap(name -> statementsOf(name).stream()).toList();
  }

  /** The same, but a relation that has gone keeps the statements that it had among these. */
  List<String> renewed(List<String> former) {
    Map<String, List<String>> byName =
        former.stream()
            .filter(line -> line.startsWith("."))
            .collect(Collectors.groupingBy(line -> line.split("[ (]", 3)[1]));
    return mentioned.keySet().stream()
        .map(name ->
            (byName.containsKey(name) && isMissing(name)) ? byName.get(name) : statementsOf(name))
        .flatMap(List::stream)
        .toList();
  }

  private boolean isMissing(String name) {
    return !isSupplied(name) && needsLinking(name) && locate(name).flatMap(this::schema).isEmpty();
  }

  private boolean isSupplied(String name) {
    return declared.contains(name) && options.supplied().contains(name);
  }

  private Optional<Location> locate(String name) {
    return Optional.ofNullable(located.get(name)).or(() -> find(name, placeOf(name)));
  }

  private SourceSpan placeOf(String name) {
    return Objects.requireNonNull(mentioned.get(name));
  }

  private List<String> statementsOf(String name) {
    if (isSupplied(name)) {
      return inputs.contains(name) ? List.of() : List.of(".input " + name);
    } else if (!needsLinking(name)) {
      return List.of();
    }
    Optional<Location> found = locate(name);
    if (found.isEmpty() && !declared.contains(name) && !options.datasets().isEmpty()) {
      throw unknown(name, placeOf(name));
    }
    List<String> statements = new ArrayList<>();
    found
        .flatMap(this::schema)
        .filter(_ -> !declared.contains(name))
        .ifPresent(schema -> statements.add(declaration(name, schema)));
    found
        .filter(_ -> !located.containsKey(name))
        .ifPresent(location -> statements.add(input(name, location)));
    return statements;
  }

  /** The lookups that ended in these {@link #statements}. */
  List<Links.Lookup> lookups(StoredRelations written) {
    List<Links.Lookup> lookups = new ArrayList<>();
    for (String name : mentioned.keySet()) {
      if (options.supplied().contains(name) || !needsLinking(name)) {
        continue;
      }
      Location found = located.getOrDefault(name, written.located.get(name));
      List<Location> missed = List.of();
      if (found == null) {
        missed = Stream.concat(namesakes(name), qualified(name)).toList();
      } else if (!located.containsKey(name) && !found.relation().equals(name)) {
        missed = namesakes(name).toList();
      }
      missed.forEach(place -> lookups.add(place.lookup(name, Optional.empty())));
      Statement.Declaration declaration = written.declarations.get(name);
      if (found != null && declaration != null) {
        List<String> columns =
            declaration.columns().stream().map(column -> column.name().text()).toList();
        lookups.add(found.lookup(name, Optional.of(columns)));
      }
    }
    return lookups;
  }

  private boolean needsLinking(String name) {
    if (!inputs.contains(name)) {
      return !derived.contains(name);
    }
    return !declared.contains(name)
        || (options.datasets().size() > 1 && !located.containsKey(name));
  }

  private void mention(Token relation) {
    mentioned.putIfAbsent(relation.text(), relation.span());
  }

  private void note(Statement.IoStatement io) {
    String name = io.relation().text();
    mention(io.relation());
    if (io.direction() == Statement.Direction.INPUT) {
      inputs.add(name);
      Map<String, String> given = new HashMap<>();
      io.options().forEach(option -> given.put(option.key().text(), option.value().text()));
      String dataset = given.get("dataset");
      if (dataset != null) {
        named.computeIfAbsent(name, _ -> new TreeSet<>()).add(dataset);
        located.putIfAbsent(name, new Location(dataset, given.getOrDefault("relation", name)));
      }
    }
  }

  /** A stored relation of that very name comes before reading {@code sky.halo} as sky's halo. */
  private Optional<Location> find(String name, SourceSpan place) {
    List<Location> found =
        namesakes(name).filter(location -> schema(location).isPresent()).toList();
    if (found.size() > 1) {
      String dataset = found.getFirst().dataset();
      throw ambiguous(
          name,
          place,
          found,
          "choose one with `--use %1$s=%2$s`, or in the program write `%3$s.%1$s(...)` or `.input %1$s(dataset=\"%2$s\")`"
              .formatted(name, dataset, identifier(dataset)));
    }
    return found.stream().findFirst().or(() -> findQualified(name, place));
  }

  private Optional<Location> findQualified(String name, SourceSpan place) {
    List<Location> found =
        qualified(name).filter(location -> schema(location).isPresent()).toList();
    if (found.size() > 1) {
      throw ambiguous(
          name, place, found, "say which you mean with `" + input(name, found.getFirst()) + "`");
    }
    return found.stream().findFirst();
  }

  private static ProgramError ambiguous(
      String name, SourceSpan place, List<Location> found, String help) {
    return place.error(
        "`%s` is ambiguous: it is in the data sets %s"
            .formatted(
                name, found.stream().map(Location::dataset).collect(Collectors.joining(" and "))),
        help);
  }

  private Stream<Location> namesakes(String name) {
    String chosen = options.use().get(name);
    return (chosen == null ? options.datasets() : List.of(chosen))
        .stream().distinct().map(dataset -> new Location(dataset, name));
  }

  /** The prefix {@code run_2} stands for {@code run-2} only if no data set is called just that. */
  private Stream<Location> qualified(String name) {
    int dot = name.indexOf('.');
    String prefix = name.substring(0, Math.max(0, dot));
    return (options.datasets().contains(prefix) ? List.of(prefix) : options.datasets())
        .stream()
            .distinct()
            .filter(dataset -> identifier(dataset).equals(prefix))
            .map(dataset -> new Location(dataset, name.substring(dot + 1)));
  }

  private ProgramError unknown(String name, SourceSpan place) {
    Set<String> known = new TreeSet<>(declared);
    options
        .datasets()
        .forEach(dataset -> relationsOf(dataset).forEach(stored -> known.add(stored.relation())));
    return place.error(
        "relation `%s` is not declared, and not stored in %s"
            .formatted(name, String.join(" or ", options.datasets())),
        NameSuggestions.nearest(name, known)
                .map(near -> "did you mean `" + near + "`? If not, ")
                .orElse("")
            + "load it, or declare it with `.decl`");
  }

  /** Returns the option's place. */
  SourceSpan requireEffect(String relation, String dataset) {
    SourceSpan place = Linker.option("use", relation + "=" + dataset);
    if (!mentioned.containsKey(relation)) {
      throw place.error("the program does not read `" + relation + "`", "name one of its inputs");
    }
    List<String> others =
        named.getOrDefault(relation, Set.of()).stream()
            .filter(each -> !each.equals(dataset))
            .toList();
    if (!others.isEmpty()) {
      throw place.error(
          "this would have no effect, since the program reads `%s` from %s"
              .formatted(relation, String.join(" and ", others)),
          "take `dataset` out of its `.input`");
    } else if (derived.contains(relation) && !inputs.contains(relation)) {
      throw place.error(
          "this would have no effect, since the program derives `" + relation + "`",
          "give it an `.input` if the stored rows are to be added");
    }
    return place;
  }

  private void requireUsable(String relation, String dataset) {
    SourceSpan place = requireEffect(relation, dataset);
    if (!options.datasets().contains(dataset)
        || schema(new Location(dataset, relation)).isEmpty()) {
      throw place.error(
          "the query has no data set %s with a relation `%s`".formatted(dataset, relation),
          "name one of its data sets that has it");
    }
  }

  private Optional<RelationSchema> schema(Location location) {
    return relationsOf(location.dataset()).stream()
        .filter(schema -> schema.relation().equals(location.relation()))
        .findFirst();
  }

  private List<RelationSchema> relationsOf(String dataset) {
    return fetched.computeIfAbsent(dataset, catalogue);
  }

  private static String declaration(String name, RelationSchema schema) {
    List<String> columns = columnsOf(schema);
    return IntStream.range(0, schema.arity())
        .mapToObj(
            at -> columns.get(at) + ": " + schema.types().get(at).name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", ", ".decl " + name + "(", ")"));
  }

  /** A name that a program can spell stays its own column's. */
  static List<String> columnsOf(RelationSchema schema) {
    List<String> stored = schema.columns();
    Set<String> names = new LinkedHashSet<>();
    for (int index = 0; index < schema.arity(); index++) {
      String column = identifier(stored.get(index));
      while ((stored.contains(column) && !column.equals(stored.get(index))) || !names.add(column)) {
        column = column + "_" + index;
      }
    }
    return List.copyOf(names);
  }

  private static String input(String name, Location location) {
    return ".input %s(dataset=%s, relation=%s)"
        .formatted(name, Linker.quoted(location.dataset()), Linker.quoted(location.relation()));
  }

  /** Data sets and loaded columns may have names that a program cannot spell, such as run-2. */
  static String identifier(String name) {
    String word = name.replaceAll("[^\\w?]", "_");
    return word.matches("[A-Za-z_?].*") ? word : "_" + word;
  }
}
