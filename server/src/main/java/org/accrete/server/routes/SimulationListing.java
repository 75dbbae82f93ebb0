package org.accrete.server.routes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Hashing;
import org.accrete.core.rows.InputError;
import org.accrete.core.wire.Codec;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileVersion;
import org.accrete.formats.simulation.SimulationFolder;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.formats.simulation.SnapshotSelection;
import org.accrete.server.security.AllowedFolders;

/**
 * Which snapshots and catalogues one node found, so that a node with a copy of the folder can tell
 * whether it has others. A node that shares the folder does not look: the simulation may be writing
 * more there.
 *
 * @param snapshots a hash of the names of all their files
 * @param witness one of those files if there are any, or else a skipped one, or else the folder
 * @param opening keeps two loads from sharing one check
 */
record SimulationListing(
    String folder,
    SnapshotSelection selection,
    long snapshots,
    String witness,
    Identity identity,
    String opening) {
  /** Equal on nodes that share the folder. Inode numbers alone may be equal by chance. */
  record Identity(long folderInode, FileVersion witness) {
    static Identity of(String folder, String witness, AllowedFolders allowed) {
      return new Identity(versionOf(folder, allowed).inode(), versionOf(witness, allowed));
    }

    private static FileVersion versionOf(String file, AllowedFolders allowed) {
      try {
        return allowed.with(Path.of(file), allowed::versionOf);
      } catch (IOException e) {
        throw FileErrors.unreadable(Path.of(file), e);
      }
    }
  }

  static List<SnapshotFiles> find(
      String folder, SnapshotSelection selection, AllowedFolders allowed) {
    return SimulationFolder.find(allowed.check(Path.of(folder)), selection, allowed::check);
  }

  /** A snapshot that is loaded already may since have been moved to where nodes may not read. */
  static void permitSkipped(Path file, AllowedFolders allowed) {
    try {
      allowed.check(file);
    } catch (Refusal _) {
      throw new InputError(file.toString(), "the nodes may not read it", "Use --allow.");
    }
  }

  static SimulationListing of(
      String folder,
      SnapshotSelection selection,
      List<SnapshotFiles> found,
      String opening,
      AllowedFolders allowed) {
    Path root = Path.of(folder);
    String witness =
        (found.isEmpty()
                ? SimulationFolder.anyPlainFile(root, selection, allowed::check).orElse(root)
                : found.getFirst().paths().getFirst())
            .toString();
    return new SimulationListing(
        folder, selection, hash(found), witness, Identity.of(folder, witness, allowed), opening);
  }

  boolean holdsHere(AllowedFolders allowed) {
    return isSharedHere(allowed) || hash(find(folder, selection, allowed)) == snapshots;
  }

  private boolean isSharedHere(AllowedFolders allowed) {
    try {
      return Identity.of(folder, witness, allowed).equals(identity);
    } catch (Refusal _) {
      // A copy need not have a snapshot that is skipped.
      return false;
    }
  }

  private static long hash(List<SnapshotFiles> found) {
    return found.stream()
        .mapToLong(each -> Hashing.bytes(Codec.encode(SnapshotFiles.class, each)))
        .reduce(Hashing.SEED, Hashing::extend);
  }
}
