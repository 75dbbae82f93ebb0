package org.accrete.core.storage;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/** A part, and the nodes that have fsynced it or, if it is an index's, written it. */
public record DurablePart(Part part, List<NodeId> holders) {}
