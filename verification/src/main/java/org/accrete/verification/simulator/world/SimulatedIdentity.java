package org.accrete.verification.simulator.world;

import java.util.HexFormat;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.LastSeen;
import org.accrete.core.wire.StoredCodec;

/**
 * A folder's identity, as the name of an empty file, so that it is copied and lost with the disk.
 */
public record SimulatedIdentity(SimulatedDisk disk) implements FolderIdentity {
  static final String FOLDER = "identity";

  @Override
  public LastSeen lastSeen() {
    return disk.list(FOLDER).stream()
        .map(name -> HexFormat.of().parseHex(name, FOLDER.length() + 1, name.length()))
        .map(bytes -> StoredCodec.decode(LastSeen.class, bytes))
        .findAny()
        .orElse(LastSeen.NOTHING);
  }

  @Override
  public void record(LastSeen latest) {
    disk.mark(FOLDER, HexFormat.of().formatHex(StoredCodec.encode(LastSeen.class, latest)));
  }
}
