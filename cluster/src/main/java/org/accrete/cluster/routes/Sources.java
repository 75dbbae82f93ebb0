package org.accrete.cluster.routes;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.rows.Heading;
import org.accrete.base.rows.RowSource;
import org.accrete.base.wire.Codec;
import org.accrete.base.wire.MalformedMessage;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.api.Load;
import org.accrete.cluster.api.Schema;
import org.accrete.cluster.security.AllowedFolders;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.Refusal;
import org.accrete.formats.Inputs;
import org.accrete.language.Compiler;
import org.accrete.language.program.Directive;
import org.accrete.language.program.Relation;
import org.accrete.workloads.Recipe;
import org.jspecify.annotations.Nullable;

/**
 * Cuts generators and server-side files into tasks. A task describes its rows completely, so any
 * node can run it, or run it again after another was lost. It comes back from a client, so nothing
 * in it is trusted.
 */
final class Sources {
  static final int MAX_SPLITS = 1 << 20;

  /** Where rows come from. */
  sealed interface Origin {}

  /** One of a recipe's relations. */
  record Generator(Recipe recipe, int relation) implements Origin {}

  /** One {@code .input} directive. {@code opening} keeps two loads from sharing a file listing. */
  record Input(
      String folder,
      Heading heading,
      Map<String, String> options,
      boolean compareEveryByte,
      String opening)
      implements Origin {}

  /**
   * What a task says: which split of an origin to read, and its number in its relation.
   *
   * @param files as they were seen by {@code cutter}, the node that gave out the task
   */
  record Ticket(Origin origin, NodeId cutter, Fingerprint files, int index, int number) {}

  /** A task that is ready to be read. */
  record Split(RowSource source, int index, int number) {
    String relation() {
      return source.heading().relation();
    }

    Provenance provenance() {
      return new Provenance(index, source.splits());
    }

    void read(Consumer<RowBlock> blocks) {
      source.read(index, blocks);
    }
  }

  private record Opened(Optional<RowSource> source, List<Path> files, Fingerprint fingerprint) {}

  /** Opens an origin once, however many tasks ask at the same time: it may read every file. */
  private final class Opening {
    private @Nullable Opened opened;

    synchronized Opened of(Origin origin) {
      if (opened == null) {
        opened =
            switch (origin) {
              case Generator(Recipe recipe, int relation) ->
                  new Opened(
                      recipe.sources().stream().skip(relation).findFirst(),
                      List.of(),
                      Fingerprint.OF_NO_FILES);
              case Input input -> openFiles(input);
            };
      }
      return opened;
    }
  }

  private final NodeId self;
  private final AllowedFolders allowed;
  private final Recent<Origin, Opening> openings = new Recent<>();

  Sources(NodeId self, AllowedFolders allowed) {
    this.self = self;
    this.allowed = allowed;
  }

  Load.Source cut(Recipe recipe) {
    return cut(
        IntStream.range(0, recipe.sources().size())
            .<Origin>mapToObj(relation -> new Generator(recipe, relation))
            .toList());
  }

  Load.Source cut(Load.ServerFiles files) {
    String opening = UUID.randomUUID().toString();
    List<Origin> origins = new ArrayList<>();
    for (Relation input : Compiler.compile(files.schema().name(), files.schema().text()).inputs()) {
      List<String> columns = input.columns().stream().map(Relation.Column::name).toList();
      Heading heading = new Heading(input.name(), columns, input.types());
      for (Directive directive : input.inputs()) {
        origins.add(
            new Input(
                files.folder(),
                heading,
                directive.parameters(),
                Boolean.TRUE.equals(files.compareEveryByte()),
                opening));
      }
    }
    Load.Source source = cut(origins);
    if (source.relations().isEmpty()) {
      throw Refusal.badRequest(files.folder() + " holds none of the program's .input relations");
    }
    return source;
  }

  private Load.Source cut(List<Origin> origins) {
    Map<Heading, Integer> numbered = new LinkedHashMap<>();
    List<Load.Task> tasks = new ArrayList<>();
    for (Origin origin : origins) {
      Opened found = open(origin);
      RowSource source = found.source().orElse(null);
      if (source != null) {
        int splits = source.splits();
        int first = numbered.merge(source.heading(), splits, Integer::sum) - splits;
        if (first + splits > MAX_SPLITS) {
          throw Refusal.badRequest("that is too much for one load; append it in pieces");
        }
        for (int index = 0; index < splits; index++) {
          byte[] ticket =
              Codec.encode(
                  Ticket.class,
                  new Ticket(origin, self, found.fingerprint(), index, first + index));
          tasks.add(new Load.Task(Base64.getEncoder().encodeToString(ticket)));
        }
      }
    }
    return new Load.Source(numbered.keySet().stream().map(Schema::of).toList(), tasks);
  }

  Split open(Load.Task task) {
    Ticket ticket = ticket(task);
    Opened found = open(ticket.origin());
    if (ticket.origin() instanceof Input input) {
      String which =
          "the files of %s in %s on nodes %s and %s"
              .formatted(input.heading().relation(), input.folder(), self, ticket.cutter());
      found.fingerprint().mustMatch(ticket.files(), which);
    }
    RowSource source =
        found
            .source()
            .filter(rows -> ticket.index() >= 0 && ticket.index() < rows.splits())
            .orElseThrow(Sources::notATask);
    return new Split(source, ticket.index(), ticket.number());
  }

  private Opened open(Origin origin) {
    Opened found = opening(origin).of(origin);
    // A file may have been swapped for a link since it was listed.
    found.files().forEach(allowed::check);
    return found;
  }

  private synchronized Opening opening(Origin origin) {
    return openings.get(origin, Opening::new);
  }

  private Opened openFiles(Input input) {
    Path folder = allowed.check(Path.of(input.folder()));
    allowed.checkPattern(folder.resolve(input.options().getOrDefault("filename", "")));
    List<Path> files =
        Inputs.files(folder, input.heading(), input.options()).stream()
            .map(allowed::check)
            .toList();
    return new Opened(
        files.isEmpty()
            ? Optional.empty()
            : Optional.of(Inputs.open(files, input.heading(), input.options())),
        files,
        Fingerprint.of(files, input.compareEveryByte()));
  }

  private static Ticket ticket(Load.Task task) {
    try {
      Ticket ticket = Codec.decode(Ticket.class, Base64.getDecoder().decode(task.task()));

      Objects.checkIndex(ticket.number(), MAX_SPLITS);
      return ticket;
    } catch (MalformedMessage | IndexOutOfBoundsException e) {
      throw notATask();
    }
  }

  private static Refusal notATask() {
    return Refusal.badRequest("that is not a task that /api/v1/sources gave out");
  }
}
