package org.accrete.control;

import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.env.Scheduler;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.storage.Storage;

/** Reads the bytes of a whole {@link AnswerFile}, wherever it is kept. */
record AnswerFileReader(Storage storage, Scheduler scheduler) {
  CompletableFuture<byte[]> read(Part part) {
    return storage.read(part).thenApplyAsync(lease -> bytesOf(part, lease), scheduler::compute);
  }

  private byte[] bytesOf(Part part, PartLease lease) {
    try (lease) {
      TableFile file = TableFile.open(part, lease.bytes(), new SymbolDictionary());
      return AnswerFile.bytesOf(file.read(0, file.rows()));
    } catch (CorruptBlock corrupt) {
      storage.suspect(part);
      throw corrupt;
    }
  }
}
