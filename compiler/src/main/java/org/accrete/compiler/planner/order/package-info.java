/** Plans limits, ranks, quantiles and sorted outputs. Start with {@code OrderedGroups}. */
package org.accrete.compiler.planner.order;
