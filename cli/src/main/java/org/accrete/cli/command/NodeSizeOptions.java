package org.accrete.cli.command;

import java.util.Objects;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.MachineResources;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that starts nodes. */
public final class NodeSizeOptions {
  /** Nearly half of this is set aside for the coordinators' log. */
  private static final long LEAST_DISK_BYTES = 32 << 20;

  @Option(
      names = {"--threads", "-j", "--jobs"},
      paramLabel = "T",
      description = "Worker threads in each node. Default: its share of the cores.")
  private @Nullable String threads;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = OptionConverters.Bytes.class,
      description = "The bound on each node, such as 4G. Default: its share of half of the memory.")
  private @Nullable Long memoryBytes;

  // Keeps room for other users of the volume; there is no gain in speed to measure. Off by default
  // because work that passes the limit fails though the disk has room. Set it if the volume is
  // shared. See journal/decisions/disk-space.md and journal/bugs/disk-limit.md.
  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      converter = OptionConverters.Bytes.class,
      description =
          "The most disk that each node may use, such as 500G. Default: all that is free.")
  private @Nullable Long diskBytes;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description = "Fixed for good at the first load. Default: follows the cluster's size.")
  private @Nullable Integer partitions;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "On how many hosts loaded and saved data is kept, from 2 to 5. Default: 3.")
  private @Nullable Integer copies;

  @Option(
      names = "--failure-timeout",
      paramLabel = "TIME",
      description =
          "The least silence after which a node is lost. Default: 1.5s, or more above 200 nodes.")
  private @Nullable String failureTimeout;

  /** The settings, with whatever was given in place of their own values. */
  public LocalClusterConfig.Settings applyTo(LocalClusterConfig.Settings settings) {
    LocalClusterConfig.Settings given = applyForOtherMachines(settings);
    MachineResources.requireWithinLimit(given.memoryBytes());
    return given;
  }

  /** The same, but not held to this process's limit on memory. */
  public LocalClusterConfig.Settings applyForOtherMachines(LocalClusterConfig.Settings settings) {
    if (memoryBytes != null && memoryBytes < MachineResources.LEAST_NODE_BYTES) {
      throw CommandFailure.badInput(
          "--memory must be at least " + Units.bytes(MachineResources.LEAST_NODE_BYTES));
    }
    if (diskBytes != null && diskBytes > 0 && diskBytes < LEAST_DISK_BYTES) {
      throw CommandFailure.badInput("--disk must be at least " + Units.bytes(LEAST_DISK_BYTES));
    }
    if (partitions != null && partitions < 0) {
      throw CommandFailure.badInput("--partitions cannot be negative");
    }
    if (copies != null && (copies < 2 || copies > 5)) {
      throw CommandFailure.badInput(
          "--copies takes a number from 2 to 5, since data must survive the loss of a host");
    }
    return new LocalClusterConfig.Settings(
        threads(settings.threads()),
        Objects.requireNonNullElse(memoryBytes, settings.memoryBytes()),
        Objects.requireNonNullElse(diskBytes, settings.diskBytes()),
        settings.nodesPerHost(),
        Objects.requireNonNullElse(partitions, settings.partitions()),
        settings.tls(),
        settings.allowedFolders(),
        settings.backupFolder(),
        failureTimeoutMillis(settings.failureTimeoutMillis()),
        settings.hostsPerRack(),
        Objects.requireNonNullElse(copies, settings.copies()));
  }

  private long failureTimeoutMillis(long usual) {
    if (failureTimeout == null) {
      return usual;
    }
    try {
      long millis = Units.parseTime(failureTimeout).toMillis();
      if (millis < 250 || millis > 30_000) {
        throw new IllegalArgumentException("it must be from 250ms to 30s");
      }
      return millis;
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput("--failure-timeout: " + e.getMessage());
    }
  }

  /** Soufflé's users write {@code -j auto}. */
  private int threads(int usual) {
    if (threads == null || threads.equals("auto")) {
      return usual;
    }
    if (!threads.matches("[1-9][0-9]{0,2}")) {
      throw CommandFailure.badInput(
          "--threads takes a number from 1 to 999, not '" + threads + "'");
    }
    return Integer.parseInt(threads);
  }
}
