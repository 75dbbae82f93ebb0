package org.accrete.storage.download;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;

/**
 * The parts that this node should keep, that every node has denied having, and whose searches have
 * ended so that other parts get a turn. Each is searched for again after a while, and as soon as
 * the nodes change.
 */
final class LostParts {
  private static final long REST_NANOS = 60 * StorageIo.SECOND;

  private final StorageIo io;
  private final ManifestView view;
  private final Map<Part, Long> deniedNanos = new LinkedHashMap<>();

  LostParts(StorageIo io, ManifestView view) {
    this.io = io;
    this.view = view;
  }

  void add(Part part) {
    deniedNanos.put(part, io.nanos());
  }

  void remove(Part part) {
    deniedNanos.remove(part);
  }

  void clear() {
    deniedNanos.clear();
  }

  /** Whether it is too soon for another search. */
  boolean isResting(Part part) {
    Long denied = deniedNanos.get(part);
    return denied != null && io.nanos() - denied < REST_NANOS;
  }

  void forgetUnwanted() {
    deniedNanos
        .keySet()
        .removeIf(part -> !view.isCommitted(part) || !(view.keeps(part) || view.keepsCold(part)));
  }

  Set<Part> all() {
    return deniedNanos.keySet();
  }
}
