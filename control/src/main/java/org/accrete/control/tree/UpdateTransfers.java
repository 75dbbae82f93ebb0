package org.accrete.control.tree;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.core.env.NodeId;

/**
 * Carries updates from a parent to its children. A large one goes in pieces, each when the child
 * asks for it, so that none outgrows a frame or a send queue, and heartbeats pass between them.
 */
final class UpdateTransfers {
  /** On the heap. On the wire, the names of parts take a fifth of this. */
  private static final long PIECE_BYTES = 12 << 20;

  /** The pieces of an update, and the one that was sent last. */
  private record Outgoing(List<ControlMessage.Update> pieces, int index) {}

  private final ControlSender sender;
  private final Map<NodeId, Outgoing> outgoing = new HashMap<>();
  private final List<ControlMessage.Update> received = new ArrayList<>();

  UpdateTransfers(ControlSender sender) {
    this.sender = sender;
  }

  /** A child that is still taking one large update catches up with the next afterwards. */
  void send(Collection<NodeId> children, ControlMessage.Update update) {
    if (children.isEmpty()) {
      return;
    }
    List<ControlMessage.Update> pieces = split(update);
    if (pieces.size() == 1) {
      sender.send(children, update);
    } else {
      children.stream()
          .filter(child -> !outgoing.containsKey(child))
          .forEach(child -> sendPiece(child, new Outgoing(pieces, 0)));
    }
  }

  /** Sends the child its last piece again; false if it is taking no large update. */
  boolean resend(NodeId child) {
    Outgoing transfer = outgoing.get(child);
    if (transfer != null) {
      sendPiece(child, transfer);
    }
    return transfer != null;
  }

  void requested(NodeId child, ControlMessage.PieceRequest request) {
    Outgoing transfer = outgoing.get(child);
    if (transfer == null || transfer.pieces.getFirst().to() != request.version()) {
      return;
    } else if (request.index() >= transfer.pieces.size()) {
      outgoing.remove(child);
    } else if (request.index() != transfer.index) {
      sendPiece(child, new Outgoing(transfer.pieces, request.index()));
    }
  }

  /** Takes a piece for a copy at this version, and returns the update if that completes it. */
  Optional<ControlMessage.Update> receive(
      NodeId parent, ControlMessage.UpdatePiece piece, long version) {
    ControlMessage.Update part = piece.part();
    if (part.to() <= version) {
      sender.send(parent, new ControlMessage.PieceRequest(part.to(), piece.count()));
      return Optional.empty();
    }
    if (!received.isEmpty() && !withoutEdits(received.getFirst()).equals(withoutEdits(part))) {
      received.clear();
    }
    if (piece.index() == received.size()) {
      received.add(part);
    }
    sender.send(parent, new ControlMessage.PieceRequest(part.to(), received.size()));
    if (received.size() < piece.count()) {
      return Optional.empty();
    }
    CatalogueEdits whole =
        new CatalogueEdits(
            received.stream().flatMap(each -> each.edits().puts().stream()).toList(),
            received.stream().flatMap(each -> each.edits().removals().stream()).toList());
    received.clear();
    return Optional.of(with(part, whole));
  }

  /** For a new tree. */
  void forgetChildren() {
    outgoing.clear();
  }

  private void sendPiece(NodeId child, Outgoing transfer) {
    outgoing.put(child, transfer);
    sender.send(
        child,
        new ControlMessage.UpdatePiece(
            transfer.index, transfer.pieces.size(), transfer.pieces.get(transfer.index)));
  }

  /** Every parent cuts an update alike, so a child may have its pieces from several. */
  private static List<ControlMessage.Update> split(ControlMessage.Update update) {
    List<CatalogueEntry> puts = update.edits().puts();
    List<ControlMessage.Update> pieces = new ArrayList<>();
    int first = 0;
    long bytes = 0;
    for (int next = 0; next < puts.size(); next++) {
      long more = puts.get(next).heapBytes();
      if (next > first && bytes + more > PIECE_BYTES) {
        pieces.add(with(update, new CatalogueEdits(puts.subList(first, next), List.of())));
        first = next;
        bytes = 0;
      }
      bytes += more;
    }
    List<CatalogueEntry> rest = puts.subList(first, puts.size());
    pieces.add(with(update, new CatalogueEdits(rest, update.edits().removals())));
    return pieces;
  }

  private static ControlMessage.Update withoutEdits(ControlMessage.Update update) {
    return with(update, CatalogueEdits.NONE);
  }

  private static ControlMessage.Update with(ControlMessage.Update update, CatalogueEdits edits) {
    return new ControlMessage.Update(update.term(), update.from(), update.to(), edits);
  }
}
