package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Schema;
import org.accrete.control.api.BackupFacts;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredTag;
import org.accrete.control.api.Save;
import org.accrete.control.api.Tagging;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;

/**
 * What a backup holds: a data set and its tags, at one moment. Where a relation has all the parts
 * that it had in the version before, only the further ones are written.
 *
 * @param versions the tags, oldest first, and then the data set
 */
record BackupContents(List<Version> versions) {
  /** A data set or a tag. */
  record Version(
      Optional<DatasetStatus.TagStatus> tag,
      Map<String, QueryResult.Relation> relations,
      List<Save> saves,
      Optional<SimulationRecord> simulation,
      BackupFacts facts) {
    String nameOf(String relation) {
      return tag.map(own -> DatasetName.ofTag(relation, own.name())).orElse(relation);
    }
  }

  /**
   * The rows that one version adds to a relation.
   *
   * @param stem what its files are named after: the relation itself, if the data set still has
   *     these rows
   */
  record Piece(Schema schema, String stem, QueryResult.Relation rows) {}

  /** The leader describes each version in one step, and a tag never changes. */
  static BackupContents read(ClusterService service, Caller caller, BackupApi.Begin begin) {
    List<DatasetStatus.TagStatus> tags = await(service.tags(begin.dataset()));
    try {
      return read(service, caller, begin, tags);
    } catch (Refusal refusal) {
      throw refusal.kind() == Refusal.Kind.NOT_FOUND ? changing(begin) : refusal;
    }
  }

  private static Refusal changing(BackupApi.Begin begin) {
    return Refusal.unavailable("data set " + begin.dataset() + " is changing");
  }

  private static BackupContents read(
      ClusterService service,
      Caller caller,
      BackupApi.Begin begin,
      List<DatasetStatus.TagStatus> tags) {
    Map<String, Version> versions = new LinkedHashMap<>();
    for (Optional<DatasetStatus.TagStatus> tag :
        Stream.concat(
                tags.stream().map(Optional::of),
                Stream.of(Optional.<DatasetStatus.TagStatus>empty()))
            .toList()) {
      String name =
          tag.map(own -> DatasetName.ofTag(begin.dataset(), own.name())).orElse(begin.dataset());

      BackupFacts facts = await(service.beginBackup(caller, begin.target().requestId(), name));
      versions.put(
          name,
          new Version(
              tag, new TreeMap<>(facts.relations()), facts.saves(), facts.simulation(), facts));
    }
    Map<String, Tagging> later =
        await(service.tags(begin.dataset())).stream()
            .collect(
                Collectors.toMap(DatasetStatus.TagStatus::name, DatasetStatus.TagStatus::tagging));
    if (!tags.stream().allMatch(tag -> tag.tagging().equals(later.get(tag.name())))) {
      throw changing(begin);
    }
    return new BackupContents(List.copyOf(versions.values()));
  }

  /** The tags that a backup's relations carry. */
  static List<RestoredTag> tagsOf(List<Schema> relations) {
    return relations.stream()
        .flatMap(each -> Stream.ofNullable(each.tag()))
        .map(tag ->
            new RestoredTag(
                tag.name(),
                tag.relations(),
                tag.continued(),
                Optional.ofNullable(tag.simulation()),
                new Tagging(tag.taggedAtMillis(), tag.stale(), tag.unreadable())))
        .toList();
  }

  /** Each once, as its newest version has it, with its relations in all versions. */
  List<Save> saves() {
    Map<Long, Save> saves = new TreeMap<>();
    for (Version version : versions) {
      for (Save save : version.saves()) {
        List<String> relations =
            Stream.concat(
                    Stream.ofNullable(saves.get(save.version()))
                        .flatMap(earlier -> earlier.relations().stream()),
                    save.relations().stream().map(version::nameOf))
                .toList();
        saves.put(
            save.version(),
            new Save(
                save.version(), relations, save.outdatedInputs(), save.bytes(), save.isStale()));
      }
    }
    return List.copyOf(saves.values());
  }

  List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>();
    Set<String> current = new TreeSet<>(versions.getLast().relations().keySet());
    for (int index = versions.size() - 1; index >= 0; index--) {
      pieces.addAll(0, piecesOf(index, current));
      current.retainAll(inherited(index).keySet());
    }
    if (pieces.stream().map(piece -> piece.schema().name()).distinct().count() < pieces.size()) {
      throw Refusal.badRequest(
          "a relation is named like another's in a tag, RELATION@TAG; back up each tag by itself");
    }
    return pieces;
  }

  private List<Piece> piecesOf(int index, Set<String> current) {
    Version version = versions.get(index);
    Map<String, QueryResult.Relation> inherited = inherited(index);
    List<Piece> pieces = new ArrayList<>();
    version
        .relations()
        .forEach((name, all) -> {
          var schema = all.schema().named(version.nameOf(name));
          QueryResult.Relation earlier = inherited.get(name);
          QueryResult.Relation own =
              earlier == null
                  ? new QueryResult.Relation(
                      schema, all.rows(), 0, all.parts(), Optional.empty(), all.removed())
                  : new QueryResult.Relation(
                      schema,
                      all.rows() - earlier.rows(),
                      0,
                      all.parts().subList(earlier.parts().size(), all.parts().size()),
                      Optional.empty(),
                      List.of());
          pieces.add(
              new Piece(
                  (pieces.isEmpty() ? firstSchema(index, schema) : Schema.of(schema))
                      .clusteredBy(version.facts().keys().get(name))
                      .with(version.facts().histories().get(name)),
                  current.contains(name) ? name : schema.relation(),
                  own));
        });
    return pieces;
  }

  /** A version's first relation carries what is known of them all. */
  private Schema firstSchema(int index, RelationSchema schema) {
    Version version = versions.get(index);
    return version
        .tag()
        .map(tag ->
            Schema.of(schema)
                .beginning(
                    new BackupApi.Tag(
                        tag.name(),
                        tag.tagging().wallMillis(),
                        List.copyOf(version.relations().keySet()),
                        List.copyOf(inherited(index + 1).keySet()),
                        version.simulation().orElse(null),
                        new TreeMap<>(tag.tagging().stale()),
                        tag.tagging().unreadable())))
        .orElseGet(() ->
            Schema.of(
                    List.of(schema),
                    version.simulation().map(run -> new SimulationLoad(run, List.of())))
                .getFirst());
  }

  /** The relations of the version before, to which this one has at most added parts. */
  private Map<String, QueryResult.Relation> inherited(int index) {
    Map<String, QueryResult.Relation> earlier =
        new TreeMap<>(index == 0 ? Map.of() : versions.get(index - 1).relations());
    earlier
        .values()
        .removeIf(old -> {
          QueryResult.Relation now = versions.get(index).relations().get(old.schema().relation());
          return now == null
              || !now.schema().equals(old.schema())
              || !now.removed().equals(old.removed())
              || !now.parts().stream().limit(old.parts().size()).toList().equals(old.parts());
        });
    return earlier;
  }
}
