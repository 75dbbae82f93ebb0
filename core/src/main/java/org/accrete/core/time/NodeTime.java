package org.accrete.core.time;

/**
 * One node's time in one phase.
 *
 * @param finishedMillis since the phase began: after this the node was all but idle
 * @param thousandths of each of the phase's slices, by slice and then by the activity's ordinal. A
 *     slice adds up to less than 1,000 as far as the node has no record of it
 * @param counts by the tally's ordinal
 */
@SuppressWarnings("ArrayRecordComponent")
public record NodeTime(long finishedMillis, int[] thousandths, long[] counts) {
  public int slices() {
    return thousandths.length / Activity.ALL.size();
  }

  public int thousandths(int slice, Activity activity) {
    return thousandths[slice * Activity.ALL.size() + activity.ordinal()];
  }

  public long count(Tally tally) {
    return counts[tally.ordinal()];
  }
}
