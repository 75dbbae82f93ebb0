/**
 * What the planner is told about the cluster and its tables, and the sizes at which plans change.
 */
package org.accrete.compiler.planner.context;
