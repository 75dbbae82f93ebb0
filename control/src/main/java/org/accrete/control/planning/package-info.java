/** The threads on which a leader compiles and plans. Start at {@link PlanningPool}. */
package org.accrete.control.planning;
