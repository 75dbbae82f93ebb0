/**
 * Incremental view maintenance: derives what relations have gained and lost since an earlier query
 * derived them. Start from {@link org.accrete.compiler.planner.incremental.Maintenance}.
 */
package org.accrete.compiler.planner.incremental;
