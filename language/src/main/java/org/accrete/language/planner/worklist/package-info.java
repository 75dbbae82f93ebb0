/** Which relations are needed, which are finished, and which can be derived next. */
package org.accrete.language.planner.worklist;
