package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.Json;
import org.accrete.workloads.ConstructedAnswers;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/**
 * The generators' own answers. The largest take minutes, so a folder can keep them, and they can be
 * worked out before a cluster starts. Nothing that Accrete has answered is ever kept there.
 */
public record KnownAnswers(@Nullable Path folder) {
  record Saved(Map<String, OutputDigest> outputs) {}

  /** By output relation; nothing if the generator does not know this workload's answer. */
  Optional<Map<String, OutputDigest>> of(Workload workload, GeneratorSpec spec) throws IOException {
    if (folder == null) {
      return ConstructedAnswers.of(workload.solver, spec);
    }
    Path file = Files.createDirectories(folder).resolve(fileName(workload, spec));
    if (Files.exists(file)) {
      return Optional.of(Json.decode(Saved.class, Files.readAllBytes(file)).outputs());
    }
    Optional<Map<String, OutputDigest>> answer = ConstructedAnswers.of(workload.solver, spec);
    if (answer.isPresent()) {
      Path draft = Files.write(Path.of(file + ".part"), Json.encode(new Saved(answer.get())));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return answer;
  }

  /** As {@link #of}, but a workload with no known answer is refused. */
  public Map<String, OutputDigest> require(Workload workload, GeneratorSpec spec)
      throws IOException {
    return of(workload, spec)
        .orElseThrow(() ->
            CommandFailure.badInput(
                "the generator of " + workload + " does not know its answer. Leave it out."));
  }

  private static String fileName(Workload workload, GeneratorSpec spec) {
    StringBuilder name =
        new StringBuilder(workload + ",rows=" + spec.rows() + ",seed=" + spec.seed());
    new TreeMap<>(spec.options()).entrySet().forEach(option -> name.append(',').append(option));
    return name + ".json";
  }
}
