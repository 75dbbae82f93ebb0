/**
 * The leader's decisions about nodes: who is dead, who may join, and who holds what. Start at
 * {@link MembershipManager}.
 */
package org.accrete.control.membership;
