package org.accrete.formats.common;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;

/**
 * What changes when a file is rewritten or replaced. Machines that share the file see the same.
 *
 * @param changedNanos the inode's time of last change, which, unlike the other, no copy preserves
 */
public record FileVersion(long inode, long size, long modifiedNanos, long changedNanos) {
  static FileVersion of(Path file) throws IOException {
    Map<String, Object> status = Files.readAttributes(file, "unix:ino,size,lastModifiedTime,ctime");
    return new FileVersion(
        (Long) requireNonNull(status.get("ino")),
        (Long) requireNonNull(status.get("size")),
        ((FileTime) requireNonNull(status.get("lastModifiedTime"))).to(NANOSECONDS),
        ((FileTime) requireNonNull(status.get("ctime"))).to(NANOSECONDS));
  }
}
