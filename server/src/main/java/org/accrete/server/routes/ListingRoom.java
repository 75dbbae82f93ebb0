package org.accrete.server.routes;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestHeap;

/** Reserves a request's heap for a listing as its pages arrive, which is on another thread. */
final class ListingRoom {
  /** The listing, its JSON as that is written, and the finished reply. */
  private static final int COPIES = 3;

  private final RequestHeap.Reservation room;
  private final long heldBytes;
  private boolean isWaiting = true;

  private ListingRoom(RequestHeap.Reservation room) {
    this.room = room;
    heldBytes = room.bytes();
  }

  static <T> T await(RouteRequest request, Function<LongConsumer, CompletableFuture<T>> listing) {
    ListingRoom listingRoom = new ListingRoom(request.room());
    try {
      return Futures.await(listing.apply(listingRoom::reserve));
    } finally {
      listingRoom.stopWaiting();
    }
  }

  private synchronized void reserve(long bytes) {
    if (!isWaiting) {
      throw Refusal.unavailable("the request has ended");
    }
    room.resize(heldBytes + COPIES * bytes);
  }

  private synchronized void stopWaiting() {
    isWaiting = false;
  }
}
