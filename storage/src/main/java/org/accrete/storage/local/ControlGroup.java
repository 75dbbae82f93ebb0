package org.accrete.storage.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The memory that Linux's control groups allow this process, in version 1 or 2. Its own group's
 * limit counts and so do those above: Slurm limits a job, and runs it two or three groups further
 * down. Each call reads the files again, since limits change and processes are moved.
 */
public final class ControlGroup {
  /** Tests name a folder that stands for the root, with its own {@code proc} and {@code sys}. */
  public static final ControlGroup OWN =
      new ControlGroup(Path.of(System.getProperty("accrete.kernel-files", "/")));

  /** Version 1 writes "no limit" as a number near 2^63. */
  private static final long UNLIMITED = 1L << 60;

  /** Where the group {@code top} and those below it appear as folders. */
  private record Mount(boolean isVersion1, Path top, Path folder) {}

  /** One group that holds this process. */
  private record Group(boolean isVersion1, Path folder, boolean isOwn) {
    long limitBytes() {
      // A process above memory.high is all but stopped. A container hides the groups above its own.
      return isVersion1
          ? Math.min(
              number("memory.limit_in_bytes"),
              isOwn ? statistic(stats(), "hierarchical_memory_limit").orElse(UNLIMITED) : UNLIMITED)
          : Math.min(number("memory.max"), number("memory.high"));
    }

    /** All that it holds but for cached files, which the kernel can drop. */
    long heldBytes() {
      long used = number(isVersion1 ? "memory.usage_in_bytes" : "memory.current");
      String prefix = isVersion1 ? "total_" : "";
      List<String> stats = stats();
      long cached =
          statistic(stats, prefix + "active_file").orElse(0)
              + statistic(stats, prefix + "inactive_file").orElse(0);
      return used >= UNLIMITED ? 0 : Math.max(0, used - cached);
    }

    private List<String> stats() {
      return lines(folder.resolve("memory.stat"));
    }

    private long number(String file) {
      return statistic(lines(folder.resolve(file)), "").orElse(UNLIMITED);
    }
  }

  private final Path root;
  private final List<Mount> mounts = new ArrayList<>();

  ControlGroup(Path root) {
    this.root = root;
    for (String line : lines(root.resolve("proc/self/mountinfo"))) {
      boolean isVersion1 = line.matches(".* - cgroup \\S+ (\\S*,)?memory(,\\S*)?");
      if (isVersion1 || line.contains(" - cgroup2 ")) {
        String[] fields = line.split(" ", -1);
        mounts.add(new Mount(isVersion1, Path.of(fields[3]), root.resolve("." + fields[4])));
      }
    }
  }

  /** The lowest limit, if there is any. */
  public OptionalLong limitBytes() {
    return groups().stream().mapToLong(Group::limitBytes).filter(each -> each < UNLIMITED).min();
  }

  /** Memory within every limit that is free, or holds cached files. */
  OptionalLong availableBytes() {
    return groups().stream()
        .flatMapToLong(group ->
            LongStream.of(group.limitBytes())
                .filter(limit -> limit < UNLIMITED)
                .map(limit -> Math.max(0, limit - group.heldBytes())))
        .min();
  }

  private List<Group> groups() {
    List<Group> groups = new ArrayList<>();
    for (String line : lines(root.resolve("proc/self/cgroup"))) {
      String[] fields = line.split(":", 3);
      for (Mount mount : mounts) {
        if (mount.isVersion1 ? fields[1].matches("(.*,)?memory(,.*)?") : fields[1].isEmpty()) {
          addFromTop(mount, Path.of(fields[2]), groups);
        }
      }
    }
    return groups;
  }

  private static void addFromTop(Mount mount, Path own, List<Group> groups) {
    if (!own.startsWith(mount.top)) {
      return;
    }
    Path folder = mount.folder;
    for (int depth = mount.top.getNameCount(); depth < own.getNameCount(); depth++) {
      groups.add(new Group(mount.isVersion1, folder, false));
      folder = folder.resolve(own.getName(depth));
    }
    groups.add(new Group(mount.isVersion1, folder, true));
  }

  private static OptionalLong statistic(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .map(line -> line.substring(name.length()).strip())
        .filter(value -> value.matches("\\d{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  private static List<String> lines(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).lines().toList();
    } catch (IOException absent) {
      return List.of();
    }
  }
}
