package org.accrete.server.routes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.accrete.server.routes.Futures.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.RecipeInfo;
import org.accrete.client.api.Schema;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.api.Save;
import org.accrete.control.query.RecipeLookups;
import org.accrete.server.backup.BackupFolder;
import org.accrete.server.backup.BackupReader;
import org.accrete.server.security.AllowedFolders;

/**
 * Takes recipes into a backup and out of it. Each is a file of its own, which no client handles,
 * since its facts may take megabytes. The manifest has its checksum.
 */
final class RecipeBackups {
  /** Is in no other task, since those are in Base64. */
  private static final String TASK_PREFIX = "recipe:";

  /** What a restore's task says: which file to read, and whose recipe it is. */
  record RestoreTask(
      String folder, String dataset, List<String> relations, BackupApi.RecipeFile file) {
    /**
     * A tag shares its recipes with its data set, whose drops write changes into them. If the tag
     * has the inputs as they were read, those changes came after it.
     */
    Recipe asItWas(Recipe recipe) {
      return DatasetName.isTag(dataset) && file.outdatedInputs().isEmpty()
          ? recipe.remembering(Map.of())
          : recipe;
    }
  }

  private final ClusterService service;
  private final RecipeRoutes recipes;
  private final AllowedFolders allowed;

  RecipeBackups(ClusterService service, AllowedFolders allowed) {
    this.service = service;
    this.allowed = allowed;
    recipes = new RecipeRoutes(service);
  }

  /** By relation, the file that a backup is to have for its recipe. */
  Map<String, BackupApi.RecipeFile> plan(RouteRequest request, List<Save> saves) {
    Map<String, BackupApi.RecipeFile> files = new TreeMap<>();
    for (Save save : saves) {
      byte[] json = json(request, save.version(), save.bytes());
      var file =
          new BackupApi.RecipeFile(
              save.version(), json.length, BackupReader.checksum(json), save.outdatedInputs());
      save.relations().forEach(relation -> files.put(relation, file));
    }
    return files;
  }

  /** Writes those of the plan's files that are not there yet. */
  void write(RouteRequest request, List<BackupApi.Relation> relations, BackupFolder folder)
      throws IOException {
    for (BackupApi.RecipeFile file : byFile(relations).keySet()) {
      if (!folder.hasRecipe(file)) {
        folder.writeRecipe(file, json(request, file.version(), file.bytes()));
      }
    }
  }

  /** The source of a restore, with one more task for each of the backup's recipes. */
  LoadApi.Source withTasks(LoadApi.Source source, String folder) {
    BackupApi.Manifest manifest = BackupReader.manifest(allowed.check(Path.of(folder)), allowed);
    List<LoadApi.Task> tasks = new ArrayList<>(source.tasks());
    byFile(manifest.relations())
        .forEach((file, relations) -> {
          byte[] task = Json.encode(new RestoreTask(folder, manifest.dataset(), relations, file));
          tasks.add(new LoadApi.Task(TASK_PREFIX + Base64.getEncoder().encodeToString(task)));
        });
    return new LoadApi.Source(
        source.relations().stream().map(Schema::restored).toList(), tasks, source.leftOut());
  }

  static boolean isOwn(LoadApi.Task task) {
    return task.task().startsWith(TASK_PREFIX);
  }

  LoadApi.Receipt restore(RouteRequest request, LoadApi.Task given, ProgramCompiler compiler) {
    byte[] text = Base64.getDecoder().decode(given.task().substring(TASK_PREFIX.length()));
    RestoreTask task = Json.decode(RestoreTask.class, text);
    request
        .room()
        .await(
            Math.max(
                request.room().bytes(), RecipeRoutes.HEAP_PER_BYTE * (long) task.file().bytes()));
    RecipeInfo info =
        BackupReader.recipe(allowed.check(Path.of(task.folder())), task.file(), allowed);
    String dataset = DatasetName.parse(task.dataset()).dataset();
    Recipe stored = task.asItWas(recipes.read(info, dataset));
    Recipe recipe =
        stored.hasLookups()
            ? stored
            : compiler.run(request, task.file().bytes(), () -> RecipeLookups.completed(stored));
    RestoredRecipe restored =
        new RestoredRecipe(
            request.id("load"), dataset, task.relations(), task.file().outdatedInputs(), recipe);
    await(service.restoreRecipe(request.caller(), restored));
    return new LoadApi.Receipt(0, 0, null);
  }

  private byte[] json(RouteRequest request, long version, long bytes) {
    try {
      return Json.encode(recipes.fetch(request, version, bytes));
    } catch (Refusal refusal) {
      throw refusal.kind() == Refusal.Kind.NOT_FOUND
          ? Refusal.failed("a saved relation was dropped or replaced during the backup")
          : refusal;
    }
  }

  private static Map<BackupApi.RecipeFile, List<String>> byFile(
      List<BackupApi.Relation> relations) {
    return relations.stream()
        .filter(relation -> relation.recipe() != null)
        .collect(
            groupingBy(
                relation -> Objects.requireNonNull(relation.recipe()),
                LinkedHashMap::new,
                mapping(relation -> relation.schema().name(), toList())));
  }
}
