package org.accrete.server.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;

/**
 * A manifest's checksum covers the bytes before it. Only the list of files follows, and each of its
 * entries is checked against the file itself.
 */
final class ManifestChecksum {
  private static final String FIELD = ",\"crc32\":";

  private ManifestChecksum() {}

  static BackupApi.Manifest added(BackupApi.Manifest manifest) {
    return manifest.with(of(Json.encode(manifest.with(0))));
  }

  /** Earlier releases wrote none. */
  static boolean fits(BackupApi.Manifest manifest, byte[] json) {
    Long expected = manifest.crc32();
    return expected == null || expected == of(json);
  }

  private static long of(byte[] json) {
    int end = new String(json, ISO_8859_1).lastIndexOf(FIELD);
    return BackupReader.checksum(Arrays.copyOf(json, Math.max(0, end)));
  }
}
