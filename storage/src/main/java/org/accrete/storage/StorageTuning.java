package org.accrete.storage;

import org.accrete.storage.message.Chunking;

/**
 * What only a simulator has reason to change about storage.
 *
 * @param scrubAfterSeconds for how long the scrubber leaves a new file alone
 */
public record StorageTuning(Chunking chunking, int scrubAfterSeconds) {
  public static final StorageTuning DEFAULT = new StorageTuning(Chunking.DEFAULT, 10);

  public static StorageTuning withChunksOf(int bytes) {
    return new StorageTuning(new Chunking(bytes), DEFAULT.scrubAfterSeconds);
  }
}
