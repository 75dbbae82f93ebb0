package org.accrete.control.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.accrete.control.state.Member;

/** How many coordinators a cluster should have, and how well they are kept apart. */
public final class CoordinatorSpread {
  /** The fewest that go on when one is lost. */
  public static final int FEW = 3;

  /** The fewest that go on when one restarts while another is away. */
  private static final int MANY = 5;

  /** With how many other coordinators a node shares its host, and its rack. Less is better. */
  public record Crowding(long host, long rack) implements Comparable<Crowding> {
    public static final Crowding NONE = new Crowding(0, 0);

    public static Crowding of(Member node, List<Member> others) {
      return new Crowding(
          others.stream().filter(other -> other.host().equals(node.host())).count(),
          others.stream()
              .filter(other -> other.failureDomain().equals(node.failureDomain()))
              .count());
    }

    @Override
    public int compareTo(Crowding other) {
      return Comparator.comparingLong(Crowding::host)
          .thenComparingLong(Crowding::rack)
          .compare(this, other);
    }
  }

  private CoordinatorSpread() {}

  /** Whether these coordinators are in three racks, and this one would be its rack's third. */
  public static boolean overfillsRack(Member node, List<Member> others) {
    return Member.domains(others.stream()) >= FEW && Crowding.of(node, others).rack() >= MANY / 2;
  }

  /** How many of these nodes should be coordinators. */
  public static int wantedAmong(List<Member> nodes) {
    return wanted(
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    Member::failureDomain, Collectors.mapping(Member::host, Collectors.toSet())))
            .values()
            .stream()
            .map(Collection::size)
            .toList());
  }

  /**
   * One for each host up to three, and five on five hosts. But three racks keep three coordinators
   * if five would put a majority in one of them.
   */
  public static int wanted(Collection<Integer> hostsOfEachRack) {
    int hosts = hostsOfEachRack.stream().mapToInt(each -> each).sum();
    int apart = hostsOfEachRack.stream().mapToInt(each -> Math.min(each, MANY / 2)).sum();
    return (hostsOfEachRack.size() < FEW ? hosts : apart) >= MANY ? MANY : Math.min(hosts, FEW);
  }
}
