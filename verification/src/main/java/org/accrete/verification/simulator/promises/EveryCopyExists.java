package org.accrete.verification.simulator.promises;

/** When the status is whole, each part of a data set is on as many disks as the status says. */
final class EveryCopyExists implements Promise {
  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.CopiesCounted counted) {
      require(
          counted.hosts() >= counted.claimed(),
          () -> "the status claims " + counted.claimed() + " copies, but " + counted);
    }
  }
}
