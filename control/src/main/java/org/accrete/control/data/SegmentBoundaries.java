package org.accrete.control.data;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.plan.Table;
import org.jspecify.annotations.Nullable;

/**
 * The versions at which compaction must leave a relation's segments apart, because something will
 * continue from there, and can tell the rows that are new to it only by their segments: a saved
 * relation, a query that is about to save one, or a cached index or view.
 */
final class SegmentBoundaries {
  /** Each costs every probe another run. What loses its boundary reads some old rows again. */
  private static final int MOST_EACH = 8;

  private final Catalogue state;
  private @Nullable Map<Long, SortedSet<Long>> byRelation;
  private @Nullable Set<Long> followed;

  SegmentBoundaries(Catalogue state) {
    this.state = state;
  }

  /** Whether some saved relation will continue from a version of the one that has this segment. */
  boolean isFollowed(Table segment) {
    if (followed == null) {
      followed =
          state.all(RecipeEntry.class).stream()
              .flatMap(recipe -> recipe.baseline().inputs().values().stream())
              .flatMap(List::stream)
              .map(Table.Span::relation)
              .collect(Collectors.toSet());
    }
    return followed.contains(segment.span().orElseThrow().relation());
  }

  /** Those between these segments of one relation. */
  List<Long> within(List<Table> segments) {
    if (byRelation == null) {
      byRelation = find();
    }
    Table.Span first = segments.getFirst().span().orElseThrow();
    long last = segments.getLast().span().orElseThrow().lastVersion();
    return byRelation.getOrDefault(first.relation(), new TreeSet<>()).reversed().stream()
        .filter(version -> version >= first.lastVersion() && version < last)
        .limit(MOST_EACH)
        .toList();
  }

  private Map<Long, SortedSet<Long>> find() {
    Map<Long, SortedSet<Long>> found = new HashMap<>();
    BiConsumer<Long, Long> add =
        (relation, version) -> found.computeIfAbsent(relation, _ -> new TreeSet<>()).add(version);
    List<List<Table.Span>> read = new ArrayList<>();
    state
        .all(RecipeEntry.class)
        .forEach(recipe -> read.addAll(recipe.baseline().inputs().values()));
    state.all(RefreshEntry.class).forEach(refresh -> read.add(spansOf(refresh.tables())));
    state.all(SealedWork.class).stream()
        .map(work -> state.get(SubmissionEntry.class, work.query()))
        .filter(query -> query.request().saveAs().isPresent())
        .forEach(query -> read.add(spansOf(query.storedTables())));
    read.forEach(spans -> spans.forEach(span -> add.accept(span.relation(), span.lastVersion())));
    CachedPieces.latest(state).forEach(then -> then.versions().forEach(add));
    return found;
  }

  private List<Table.Span> spansOf(List<Long> tables) {
    return Table.spansOf(tables.stream().map(state::table).toList());
  }
}
