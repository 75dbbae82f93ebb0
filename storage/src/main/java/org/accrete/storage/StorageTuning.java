package org.accrete.storage;

import org.accrete.storage.message.Chunking;

/**
 * What only a simulator has reason to change about storage.
 *
 * @param scrubAfterSeconds for how long the scrubber leaves a new file alone
 * @param mostSearches for how many parts that nobody supplies repair searches at once
 */
public record StorageTuning(Chunking chunking, int scrubAfterSeconds, int mostSearches) {
  public static final StorageTuning DEFAULT = new StorageTuning(Chunking.DEFAULT, 10, 1024);

  public static StorageTuning withChunksOf(int bytes) {
    return new StorageTuning(new Chunking(bytes), DEFAULT.scrubAfterSeconds, DEFAULT.mostSearches);
  }

  public StorageTuning scrubbingAfter(int seconds) {
    return new StorageTuning(chunking, seconds, mostSearches);
  }
}
