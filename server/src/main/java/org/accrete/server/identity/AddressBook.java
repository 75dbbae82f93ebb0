package org.accrete.server.identity;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.accrete.core.env.NodeId;

/**
 * Where the nodes that have moved now listen. A node keeps its {@link NodeId}, or name, which is
 * usually its first address. The log, the placement and the checkpoints hold only names, so to them
 * a move is a restart of every node.
 *
 * <p>Invariant: under one book a name has one address, and so one process. Nodes with different
 * books cannot connect, since the {@link #key} is part of their secret.
 *
 * @param number how many moves there have been
 * @param key drawn at random for each move; empty before the first
 * @param addresses by name; any other node listens at its name
 */
public record AddressBook(int number, String key, Map<String, String> addresses) {
  public static final AddressBook UNMOVED = new AddressBook(0, "", Map.of());

  public String addressOf(NodeId node) {
    return addresses.getOrDefault(node.address(), node.address());
  }

  /** The node that has this address or this name. No text is both for different nodes. */
  public NodeId nodeAt(String address) {
    return new NodeId(
        addresses.entrySet().stream()
            .filter(entry -> entry.getValue().equals(address))
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(address));
  }

  public List<NodeId> nodesAt(List<NodeId> given) {
    return given.stream().map(each -> nodeAt(each.address())).toList();
  }

  /** The next book. The changes give new addresses to nodes, by present address or by name. */
  AddressBook after(Map<String, String> changes) throws IOException {
    Map<String, String> changed = new HashMap<>();
    for (Map.Entry<String, String> change : changes.entrySet()) {
      String name = nodeAt(change.getKey()).address();
      if (changed.put(name, change.getValue()) != null) {
        throw new IOException("node " + name + " is given two addresses");
      }
    }
    Map<String, String> next = new TreeMap<>(addresses);
    next.putAll(changed);
    Map<String, String> claims = new HashMap<>();
    next.keySet().forEach(name -> claims.put(name, name));
    for (Map.Entry<String, String> node : next.entrySet()) {
      String other = claims.putIfAbsent(node.getValue(), node.getKey());
      if (other != null && !other.equals(node.getKey())) {
        throw new IOException(
            "%s would stand for both of the nodes %s and %s. Choose another port, or move both"
                .formatted(node.getValue(), other, node.getKey()));
      }
    }
    return new AddressBook(number + 1, UUID.randomUUID().toString(), next);
  }
}
