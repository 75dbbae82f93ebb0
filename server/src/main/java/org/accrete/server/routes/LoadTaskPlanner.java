package org.accrete.server.routes;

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
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.Schema;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.BlockOrigin;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.Heading;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RowSource;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.formats.Inputs;
import org.accrete.server.security.AllowedFolders;
import org.accrete.workloads.GeneratorSpec;
import org.jspecify.annotations.Nullable;

/**
 * Cuts generators and server-side files into tasks. A task describes its rows completely, so any
 * node can run it, or run it again after another was lost. It comes back from a client, so nothing
 * in it is trusted.
 */
final class LoadTaskPlanner {
  static final int MAX_SPLITS = 1 << 20;

  /** Where rows come from. */
  sealed interface Origin {}

  /** One of a recipe's relations. */
  record Generator(GeneratorSpec spec, int relation) implements Origin {}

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
   * @param files as they were seen by {@code issuer}, the node that gave out the task
   */
  record TaskDescriptor(
      Origin origin, NodeId issuer, FileFingerprint files, int index, int number) {}

  /** A task that is ready to be read. */
  record Split(RowSource source, int index, int number) {
    String relation() {
      return source.heading().relation();
    }

    BlockOrigin provenance() {
      return new BlockOrigin(index, source.splits());
    }

    void read(Consumer<RowBlock> blocks) {
      source.read(index, blocks);
    }
  }

  private record Opened(
      Optional<RowSource> source, List<Path> files, FileFingerprint fingerprint) {}

  /** Opens an origin once, however many tasks ask at the same time: it may read every file. */
  private final class LazySource {
    private @Nullable Opened opened;

    synchronized Opened of(Origin origin) {
      if (opened == null) {
        opened =
            switch (origin) {
              case Generator(GeneratorSpec spec, int relation) ->
                  new Opened(
                      spec.sources().stream().skip(relation).findFirst(),
                      List.of(),
                      FileFingerprint.OF_NO_FILES);
              case Input input -> openFiles(input);
            };
      }
      return opened;
    }
  }

  private final NodeId self;
  private final AllowedFolders allowed;
  private final LruCache<Origin, LazySource> lazySources = new LruCache<>();

  LoadTaskPlanner(NodeId self, AllowedFolders allowed) {
    this.self = self;
    this.allowed = allowed;
  }

  LoadApi.Source plan(GeneratorSpec spec) {
    return plan(
        IntStream.range(0, spec.sources().size())
            .<Origin>mapToObj(relation -> new Generator(spec, relation))
            .toList());
  }

  LoadApi.Source plan(LoadApi.ServerFiles files) {
    String opening = UUID.randomUUID().toString();
    List<Origin> origins = new ArrayList<>();
    for (Relation input : Compiler.compile(files.schema().name(), files.schema().text()).inputs()) {
      List<String> columns = input.columns().stream().map(Relation.Column::name).toList();
      Heading heading = new Heading(input.name(), columns, input.types());
      for (IoDirective directive : input.inputs()) {
        origins.add(
            new Input(
                files.folder(),
                heading,
                directive.parameters(),
                Boolean.TRUE.equals(files.compareEveryByte()),
                opening));
      }
    }
    LoadApi.Source source = plan(origins);
    if (source.relations().isEmpty()) {
      throw Refusal.badRequest(files.folder() + " holds none of the program's .input relations");
    }
    return source;
  }

  private LoadApi.Source plan(List<Origin> origins) {
    Map<Heading, Integer> numbered = new LinkedHashMap<>();
    List<LoadApi.Task> tasks = new ArrayList<>();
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
          byte[] encoded =
              Codec.encode(
                  TaskDescriptor.class,
                  new TaskDescriptor(origin, self, found.fingerprint(), index, first + index));
          tasks.add(new LoadApi.Task(Base64.getEncoder().encodeToString(encoded)));
        }
      }
    }
    return new LoadApi.Source(numbered.keySet().stream().map(Schema::of).toList(), tasks);
  }

  Split open(LoadApi.Task task) {
    TaskDescriptor descriptor = descriptor(task);
    Opened found = open(descriptor.origin());
    if (descriptor.origin() instanceof Input input) {
      String which =
          "the files of %s in %s on nodes %s and %s"
              .formatted(input.heading().relation(), input.folder(), self, descriptor.issuer());
      found.fingerprint().mustMatch(descriptor.files(), which);
    }
    RowSource source =
        found
            .source()
            .filter(rows -> descriptor.index() >= 0 && descriptor.index() < rows.splits())
            .orElseThrow(LoadTaskPlanner::notATask);
    return new Split(source, descriptor.index(), descriptor.number());
  }

  private Opened open(Origin origin) {
    Opened found = lazySource(origin).of(origin);
    // A file may have been swapped for a link since it was listed.
    found.files().forEach(allowed::check);
    return found;
  }

  private synchronized LazySource lazySource(Origin origin) {
    return lazySources.get(origin, LazySource::new);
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
        FileFingerprint.of(files, input.compareEveryByte()));
  }

  private static TaskDescriptor descriptor(LoadApi.Task task) {
    try {
      TaskDescriptor descriptor =
          Codec.decode(TaskDescriptor.class, Base64.getDecoder().decode(task.task()));

      Objects.checkIndex(descriptor.number(), MAX_SPLITS);
      return descriptor;
    } catch (MalformedMessage | IndexOutOfBoundsException e) {
      throw notATask();
    }
  }

  private static Refusal notATask() {
    return Refusal.badRequest("that is not a task that /api/v1/sources gave out");
  }
}
