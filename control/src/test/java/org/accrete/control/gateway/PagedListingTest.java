package org.accrete.control.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Page;
import org.junit.jupiter.api.Test;

class PagedListingTest {
  private static final List<String> ITEMS =
      Stream.of(3 << 20, 10, 1 << 20, 1 << 20, 1 << 20, 20).map("x"::repeat).toList();

  private long reserved;
  private long sent;
  private int next;

  @Test
  void everyPageButASmallFirstIsReservedBeforeItIsAskedFor() {
    List<String> listing =
        new PagedListing<>(bytes -> reserved = bytes, this::page).collect().join();
    assertTrue(ITEMS.equals(listing));
  }

  @Test
  void aListingThatHasNoRoomIsRefused() {
    PagedListing<String> listing =
        new PagedListing<>(
            _ -> {
              throw Refusal.unavailable("no room");
            },
            this::page);
    assertInstanceOf(Refusal.class, listing.collect().exceptionNow());
    assertEquals(0, sent);
  }

  private CompletableFuture<Page<String>> page(Optional<String> last, long mostBytes) {
    assertEquals(next > 0, last.isPresent());
    Page<String> page = Page.of(ITEMS.stream().skip(next), mostBytes);
    next += page.items().size();
    sent += page.items().stream().mapToLong(String::length).sum();
    assertTrue(sent <= Math.max(reserved, Page.FIRST_BYTES));
    return CompletableFuture.completedFuture(page);
  }
}
