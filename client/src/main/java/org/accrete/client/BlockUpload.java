package org.accrete.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.accrete.core.columns.RowBlock;

/**
 * The blocks of a load whose rows are read here. It remembers where each came from, so that one
 * that the cluster loses can be read and sent again. Safe for any thread.
 */
final class BlockUpload {
  /** The cluster stores a tiny relation as it comes, unless its blocks are repeatable. */
  private static final int FEWEST_SPLITS_TO_REPEAT = 8;

  /** A block, by its split and its place there. */
  private record Origin(int split, int index) {}

  private final List<SourceSplit> splits;
  private final AtomicInteger nextNumber = new AtomicInteger();
  private final Map<Integer, Origin> originByNumber = new ConcurrentHashMap<>();

  BlockUpload(List<SourceSplit> splits) {
    this.splits = splits;
  }

  int splits() {
    return splits.size();
  }

  /** Whether to promise to send lost blocks again, which saves the cluster a copy of each. */
  boolean isWorthRepeating(int relations) {
    return splits.size() >= FEWEST_SPLITS_TO_REPEAT * relations;
  }

  /** Reads a split. The sender gets each block's request, and a turn that spreads them. */
  void send(String load, int split, ObjIntConsumer<ApiRequest> sender) {
    AtomicInteger count = new AtomicInteger();
    splits
        .get(split)
        .read(block -> {
          Origin origin = new Origin(split, count.getAndIncrement());
          int number = nextNumber.getAndIncrement();
          originByNumber.put(number, origin);
          sender.accept(request(load, split, number, block), split + origin.index());
        });
  }

  /** Reads each split that these blocks came from once, and sends only them. */
  void sendAgain(String load, Set<Integer> numbers, ObjIntConsumer<ApiRequest> sender) {
    Map<Origin, Integer> wanted =
        numbers.stream()
            .collect(
                Collectors.toMap(
                    number -> Objects.requireNonNull(originByNumber.get(number)),
                    number -> number));
    ParallelJobs.forEach(
        wanted.keySet().stream().mapToInt(Origin::split).distinct().sorted().toArray(),
        ParallelJobs.threads(),
        split -> {
          AtomicInteger count = new AtomicInteger();
          splits
              .get(split)
              .read(block -> {
                Integer number = wanted.get(new Origin(split, count.getAndIncrement()));
                if (number != null) {
                  sender.accept(request(load, split, number, block), number);
                }
              });
        });
  }

  private ApiRequest request(String load, int split, int number, RowBlock block) {
    String relation = ClusterConnection.escape(splits.get(split).relation());
    return ApiRequest.postBytes(
            load + "/relations/" + relation + "/blocks/" + number, block.encode())
        .asCostly();
  }
}
