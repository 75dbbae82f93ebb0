package org.accrete.control.api;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * What a load takes out of its data set, in the commit that adds its rows.
 *
 * @param snapshots those that go from all of the simulation's relations. If there are none, the
 *     load's relations go whole.
 * @param version the data set's, on which this was decided
 */
public record Removal(@Tag(1) List<Integer> snapshots, @Tag(2) long version) {}
