/**
 * The leader's decisions about data: loads, data sets, and what is deleted when. Start at {@link
 * LoadManager}.
 */
package org.accrete.control.data;
