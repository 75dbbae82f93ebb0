package org.accrete.storage.download;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.env.NodeId;

/** Divides a window equally among the sources of some downloads, for one pass over them. */
final class SourceShares {
  private static final int LEAST_CHUNKS = 4;

  /** Even a lone source leaves room for the next. */
  private static final int MOST_CHUNKS = 48;

  private final Map<NodeId, Integer> held = new HashMap<>();
  private final int share;

  SourceShares(int windowChunks, List<Download> downloads) {
    downloads.forEach(each -> count(each, each.window()));
    share = Math.clamp(windowChunks / Math.max(1, held.size()), LEAST_CHUNKS, MOST_CHUNKS);
  }

  /** As {@link Download#advance}, within the share of the download's source. */
  int advance(Download download, int allowance) {
    int left = share - download.source().map(held::get).orElse(0);
    int asked = download.advance(Math.min(allowance, left));
    count(download, asked);
    return asked;
  }

  private void count(Download download, int chunks) {
    download.source().ifPresent(source -> held.merge(source, chunks, Integer::sum));
  }
}
