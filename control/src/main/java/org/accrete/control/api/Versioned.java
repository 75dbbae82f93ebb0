package org.accrete.control.api;

import org.accrete.core.env.NodeId;

/** What has a version, which a change must name in its {@link IfMatch}. */
public sealed interface Versioned {
  /** Where the API gives its version. */
  String path();

  /** What a message calls it. */
  String description();

  record Dataset(String name) implements Versioned {
    @Override
    public String path() {
      return "datasets/" + name + "/version";
    }

    @Override
    public String description() {
      return "data set " + name;
    }
  }

  record Limits() implements Versioned {
    @Override
    public String path() {
      return "limits";
    }

    @Override
    public String description() {
      return "the setting of limits";
    }
  }

  record Drain(NodeId node) implements Versioned {
    @Override
    public String path() {
      return "nodes/" + node.address() + "/drain";
    }

    @Override
    public String description() {
      return "the drain of node " + node.address();
    }
  }
}
