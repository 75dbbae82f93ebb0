package org.accrete.storage.download;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.manifest.ManifestView;

/**
 * The parts that this node has agreed to keep as a stand-in. This list only lets the leader count
 * them. Each file is a spare copy like any other: searches find it, and it is deleted only once the
 * replicas have theirs, also after a restart has emptied this list.
 */
final class StandInParts {
  /** Every one is in each report. Further offers are refused. */
  private static final int MOST = 256;

  private final ManifestView view;
  private final LocalParts local;
  private final Set<Part> parts = new LinkedHashSet<>();

  StandInParts(ManifestView view, LocalParts local) {
    this.view = view;
    this.local = local;
  }

  /** Says whether the part is now one of them. */
  boolean add(Part part) {
    return parts.contains(part) || (parts.size() < MOST && parts.add(part));
  }

  void retainPresentOr(Set<Part> requested) {
    parts.removeIf(
        part -> view.isPlacedHere(part) || (!local.has(part) && !requested.contains(part)));
  }

  List<Part> held() {
    return parts.stream()
        .filter(part -> view.isCommitted(part) && local.isStored(part, view.protection(part)))
        .toList();
  }
}
