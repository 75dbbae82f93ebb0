package org.accrete.control.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.accrete.control.message.Page;
import org.accrete.core.wire.Footprint;

/**
 * Collects a listing from the leader, a page at a time.
 *
 * @param <T> an item
 */
final class PagedListing<T> {
  private static final long PAGE_BYTES = 2 << 20;

  /** Asks for the items after this one, or else for the first. */
  interface Pages<T> {
    CompletableFuture<Page<T>> after(Optional<T> last, long mostBytes);
  }

  private final Pages<T> pages;
  private final LongConsumer reserve;
  private final List<T> items = new ArrayList<>();
  private long bytes;

  /** {@code reserve} hears the bytes so far with those of the next page, and may refuse them. */
  PagedListing(LongConsumer reserve, Pages<T> pages) {
    this.pages = pages;
    this.reserve = reserve;
  }

  CompletableFuture<List<T>> collect() {
    return collect(Page.FIRST_BYTES);
  }

  private CompletableFuture<List<T>> collect(long pageBytes) {
    return pages
        .after(items.isEmpty() ? Optional.empty() : Optional.of(items.getLast()), pageBytes)
        .thenCompose(page -> {
          items.addAll(page.items());
          bytes += Footprint.of(page.items());
          long next = page.nextBytes() == 0 ? 0 : Math.max(PAGE_BYTES, page.nextBytes());
          reserve.accept(bytes + next);
          return next == 0 ? CompletableFuture.completedFuture(items) : collect(next);
        });
  }
}
