package org.accrete.server.routes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.client.api.BackupApi;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.server.backup.BackupFolder;
import org.accrete.server.backup.BackupQuota;
import org.accrete.server.backup.OldBackups;
import org.accrete.server.security.AllowedFolders;

/**
 * Backups. A task names immutable parts, so the files show the data set at one moment, and any node
 * can run any task. A restore is a load: see {@link LoadTaskPlanner}.
 */
final class BackupRoutes {
  private static final long FEWEST_ROWS_PER_FILE = 1 << 16;
  private static final long MOST_ROWS_PER_FILE = 1 << 22;

  /** With the next, this bounds a row group, which is held in memory. */
  private static final int VALUES_PER_GROUP = 1 << 20;

  private static final int TEXT_BYTES_PER_GROUP = 4 << 20;

  /** A footer describes each column of each row group, and must fit a small node's heap. */
  private static final int CHUNKS_PER_FILE = 1 << 15;

  /** A row group as it arrives, as it is decoded, and as Parquet. */
  private static final int TASK_HEAP_BYTES =
      4 * (VALUES_PER_GROUP * Long.BYTES + TEXT_BYTES_PER_GROUP);

  /** Consecutive rows of one group of parts. */
  record PartSlice(PartGroup part, long from, int rows) {}

  /** What a task says: which rows go into which file. */
  record FileTask(RelationSchema schema, String stem, int number, List<PartSlice> slices) {}

  private interface FolderAction<T> {
    T apply(BackupFolder folder) throws IOException;
  }

  private final ClusterService service;
  private final PartRowReader reader;
  private final AllowedFolders allowed;
  private final BackupQuota quota;
  private final RecipeBackups recipes;
  private final ConcurrencyLimit limit;

  BackupRoutes(ClusterService service, PartRowReader reader, LocalNode localNode) {
    this.service = service;
    this.reader = reader;
    allowed = localNode.allowedFolders();
    Thread.ofPlatform().name("old-backups").daemon().start(() -> OldBackups.close(allowed));
    quota = new BackupQuota(allowed);
    recipes = new RecipeBackups(service, allowed);
    limit = new ConcurrencyLimit(2 * localNode.threads());
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/backups", this::begin);
    routeTable.add(
        "POST",
        "/api/v1/backups/tasks",
        request -> {
          request.room().await(TASK_HEAP_BYTES);
          return limit.runInBackground(request.caller(), () -> runTask(request));
        });
    routeTable.add("POST", "/api/v1/backups/commit", this::commit);
  }

  private BackupApi.Plan begin(RouteRequest request) {
    request.room().await(TASK_HEAP_BYTES / 2);
    BackupApi.Begin begin = request.json(BackupApi.Begin.class);
    try {
      return plan(request, begin);
    } catch (Refusal | InputError refused) {
      // Another copy of this request may succeed, and then needs the pin.
      boolean isRepeated =
          refused instanceof Refusal refusal && refusal.kind() == Refusal.Kind.UNAVAILABLE;
      if (!isRepeated
          && !BackupFolder.isUnderWay(allowed, begin.target(), request.caller().analyst())) {
        var _ = service.endBackup(request.caller(), begin.target().requestId());
      }
      throw refused;
    }
  }

  private BackupApi.Plan plan(RouteRequest request, BackupApi.Begin begin) {
    List<BackupApi.Relation> relations = new ArrayList<>();
    List<String> tasks = new ArrayList<>();
    BackupContents contents = BackupContents.read(service, request.caller(), begin);
    Map<String, BackupApi.RecipeFile> files = recipes.plan(request, contents.saves());
    Map<String, Integer> filesByStem = new TreeMap<>();
    for (BackupContents.Piece piece : contents.pieces()) {
      long rows = piece.rows().rows();
      relations.add(new BackupApi.Relation(piece.schema(), rows, files.get(piece.schema().name())));
      for (List<PartSlice> slices : cutIntoFiles(piece.rows(), rows)) {
        var task =
            new FileTask(
                piece.rows().schema(),
                piece.stem(),
                filesByStem.merge(piece.stem(), 1, Integer::sum) - 1,
                slices);
        tasks.add(Base64.getEncoder().encodeToString(Codec.encode(FileTask.class, task)));
      }
    }
    try {
      quota.check(request.caller());
      BackupFolder.claim(allowed, begin.target(), request.caller().analyst());
      // No pin keeps a recipe, so these are written at once.
      try (var folder = BackupFolder.open(allowed, begin.target(), request.caller().analyst())) {
        recipes.write(request, relations, folder);
      }
    } catch (IOException e) {
      throw cannotWrite(begin.target(), e);
    }
    return new BackupApi.Plan(relations, tasks);
  }

  private BackupApi.DataFile runTask(RouteRequest request) {
    BackupApi.Task given = request.json(BackupApi.Task.class);
    FileTask task;
    try {
      task = Codec.decode(FileTask.class, Base64.getDecoder().decode(given.task()));
    } catch (MalformedMessage _) {
      throw Refusal.badRequest("that is not a task that /api/v1/backups gave out");
    }
    try {
      return inFolder(
          request,
          given.target(),
          folder -> {
            quota.check(request.caller());
            return folder.write(
                task.schema(), task.stem(), task.number(), rowGroups(task, request));
          });
    } catch (Refusal refusal) {
      throw refusal.kind() == Refusal.Kind.NOT_FOUND
          ? Refusal.failed(task.schema().relation() + " was dropped or replaced during the backup")
          : refusal;
    }
  }

  private BackupApi.Manifest commit(RouteRequest request) {
    BackupApi.Commit commit = request.longJson(BackupApi.Commit.class);
    BackupApi.Manifest manifest =
        inFolder(
            request,
            commit.target(),
            folder -> {
              if (!folder.isFinished()) {
                quota.check(request.caller());
                recipes.write(request, commit.relations(), folder);
              }
              return folder.commit(commit);
            });
    // If this is lost, the pin expires.
    var _ = service.endBackup(request.caller(), commit.target().requestId());
    return manifest;
  }

  static List<List<PartSlice>> cutIntoFiles(QueryResult.Relation relation, long rows) {
    long rowsPerFile = RowSource.splitSize(rows, FEWEST_ROWS_PER_FILE, MOST_ROWS_PER_FILE);
    List<List<PartSlice>> files = new ArrayList<>();
    int groupRows = groupRows(relation.schema());
    long room = 0;
    long groupsLeft = 0;
    for (PartGroup part : PartGroup.of(relation)) {
      for (long from = 0; from < part.rows(); ) {
        if (room == 0 || groupsLeft == 0) {
          files.add(new ArrayList<>());
          room = rowsPerFile;
          groupsLeft = Math.ceilDiv(CHUNKS_PER_FILE, Math.max(1, relation.schema().arity()));
        }
        int taken = (int) Math.min(Math.min(room, groupsLeft * groupRows), part.rows() - from);
        groupsLeft -= Math.ceilDiv(taken, groupRows);
        files.getLast().add(new PartSlice(part, from, taken));
        from += taken;
        room -= taken;
      }
    }
    return files;
  }

  private static int groupRows(RelationSchema schema) {
    return Math.max(1, VALUES_PER_GROUP / Math.max(1, schema.arity()));
  }

  private Iterator<RowBlock> rowGroups(FileTask task, RouteRequest request) {
    int groupRows = groupRows(task.schema());
    Deque<PartSlice> unread = new ArrayDeque<>(task.slices());
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !unread.isEmpty();
      }

      @Override
      public RowBlock next() {
        try {
          quota.check(request.caller());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        PartSlice slice = unread.removeFirst();
        RowBlock group =
            reader.readWhole(
                new PartRowReader.Range(
                    slice.part(),
                    slice.from(),
                    Math.min(slice.rows(), groupRows),
                    task.schema().arity(),
                    TEXT_BYTES_PER_GROUP),
                bytes -> request.room().await(Math.max(bytes, request.room().bytes())));
        if (group.rows() > 0 && group.rows() < slice.rows()) {
          unread.addFirst(
              new PartSlice(
                  slice.part(), slice.from() + group.rows(), slice.rows() - group.rows()));
        }
        return group;
      }
    };
  }

  private <T> T inFolder(RouteRequest request, BackupApi.Target target, FolderAction<T> action) {
    try (BackupFolder folder = BackupFolder.open(allowed, target, request.caller().analyst())) {
      return action.apply(folder);
    } catch (IOException e) {
      throw givingUp(request, target, cannotWrite(target, e));
    } catch (UncheckedIOException e) {
      throw givingUp(request, target, cannotWrite(target, Objects.requireNonNull(e.getCause())));
    } catch (RuntimeException e) {
      throw givingUp(request, target, e);
    }
  }

  /** A final refusal frees the pin, unless its client has left it and gone on at another node. */
  private RuntimeException givingUp(
      RouteRequest request, BackupApi.Target target, RuntimeException failure) {
    if (!(failure instanceof Refusal refusal && refusal.kind().isWorthRepeating())
        && request.isAwaited().getAsBoolean()) {
      var _ = service.endBackup(request.caller(), target.requestId());
    }
    return failure;
  }

  /** The path in a file system's complaint is that of a handle, which would mean nothing. */
  private static Refusal cannotWrite(BackupApi.Target target, IOException failure) {
    String reason =
        switch (failure) {
          case AccessDeniedException _ -> "permission denied";
          case NoSuchFileException _ -> "it has been removed";
          case NotDirectoryException _ -> "it is not a folder";
          case FileSystemException other -> other.getReason();
          default -> failure.getMessage();
        };
    return Refusal.failed("cannot write the backup in " + target.folder() + ": " + reason);
  }
}
