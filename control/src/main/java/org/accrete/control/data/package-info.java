/**
 * The leader's decisions about data: loads, data sets, and what is deleted when. Start at {@link
 * Loads}.
 */
package org.accrete.control.data;
