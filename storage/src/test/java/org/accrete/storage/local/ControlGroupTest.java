package org.accrete.storage.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders that are laid out as the kernel lays out its control groups. */
class ControlGroupTest {
  private static final String VERSION_2 =
      "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 none rw";
  private static final String NO_LIMIT = "9223372036854771712";

  @TempDir Path root;

  private void write(String file, String... lines) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), String.join("\n", lines) + "\n");
  }

  private void assertBytes(long limit, long available) {
    assertEquals(OptionalLong.of(limit), new ControlGroup(root).limitBytes());
    assertEquals(OptionalLong.of(available), new ControlGroup(root).availableBytes());
  }

  @Test
  void aJobsLimitHoldsForItsTasksInVersion2() throws IOException {
    String job = "sys/fs/cgroup/slurmstepd.scope/job_7/";
    write("proc/self/mountinfo", "22 1 8:1 / / rw - ext4 /dev/sda1 rw", VERSION_2);
    write("proc/self/cgroup", "0::/slurmstepd.scope/job_7/step_0/user/task_0");
    write(job + "step_0/user/task_0/memory.max", "max");
    write(job + "memory.max", "8000");
    write(job + "memory.current", "7000");
    write(job + "memory.stat", "anon 900", "inactive_file 4000", "active_file 2000");
    assertBytes(8000, 7000);

    write(job + "step_0/memory.high", "7500");
    write(job + "step_0/memory.current", "100");
    assertBytes(7500, 7000);
  }

  @Test
  void soItDoesInVersion1BesideAnEmptyVersion2() throws IOException {
    String job = "sys/fs/cgroup/memory/slurm/uid_1/job_7/";
    write(
        "proc/self/mountinfo",
        "37 36 0:33 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu",
        "40 36 0:36 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory",
        "46 36 0:42 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw");
    write("proc/self/cgroup", "4:memory:/slurm/uid_1/job_7/step_0", "1:cpu:/other", "0::/");
    write("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1");
    write(job + "step_0/memory.limit_in_bytes", NO_LIMIT);
    assertEquals(OptionalLong.empty(), new ControlGroup(root).limitBytes());

    write(job + "memory.limit_in_bytes", "8000");
    write(job + "memory.usage_in_bytes", "7000");
    write(job + "memory.stat", "active_file 0", "total_active_file 10", "total_inactive_file 20");
    assertBytes(8000, 1030);
  }

  @Test
  void aContainerSeesOnlyItsOwnGroup() throws IOException {
    write(
        "proc/self/mountinfo",
        "40 36 0:36 /pod/a /sys/fs/cgroup/memory ro - cgroup none rw,memory");
    write("proc/self/cgroup", "4:memory:/pod/a");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", NO_LIMIT);
    write("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 5000");
    assertBytes(5000, 5000);

    write("proc/self/mountinfo", VERSION_2);
    write("proc/self/cgroup", "0::/");
    write("sys/fs/cgroup/memory.max", "6000");
    write("sys/fs/cgroup/memory.current", "6100");
    assertBytes(6000, 0);
  }

  @Test
  void anotherSystemHasNoLimit() {
    assertEquals(OptionalLong.empty(), new ControlGroup(root).limitBytes());
    assertEquals(OptionalLong.empty(), new ControlGroup(root).availableBytes());
  }
}
