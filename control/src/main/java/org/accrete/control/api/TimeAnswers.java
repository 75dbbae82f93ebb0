package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.NodeTime;

/**
 * What the nodes say of their time in some phases.
 *
 * @param members those whose answers were wanted, whether they are up or not
 */
public record TimeAnswers(List<NodeId> members, Map<NodeId, List<NodeTime>> byNode) {}
