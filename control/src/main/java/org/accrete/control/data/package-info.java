/** The leader's decisions about data: loads, data sets, and what is deleted when. */
package org.accrete.control.data;
