package org.accrete.storage.download;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;

/**
 * What the requests of one {@link PartFetcher} share.
 *
 * @param wantRun has a run fetched that a merge is waiting for
 */
record FetchContext(
    StorageIo io,
    ManifestView view,
    PartFiles files,
    LocalParts local,
    DownloadScheduler downloads,
    PartMerger merger,
    LostParts lost,
    OwnSlowness slowness,
    Consumer<Part> wantRun,
    Predicate<Part> isStuck) {
  /** Mapping a part this small costs less than making the next stage ask for it twice. */
  private static final long EAGER_MAPPING_BYTES = 4 << 20;

  void install(Part part, Protection given) {
    local.install(part, given);
    lost.remove(part);
    if (TemporaryRuns.contains(part)
        || (view.owns(view.partitionOf(part)) && part.bytes() <= EAGER_MAPPING_BYTES)) {
      local.map(part);
    }
  }

  boolean isStored(Part part) {
    return local.isStored(part, view.protection(part));
  }
}
