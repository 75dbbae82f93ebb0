package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.junit.jupiter.api.Test;

class BlockUploadTest {
  /** Each split has two blocks of one row, which says where it is from. */
  private record Pairs(int splits) implements RowSource {
    @Override
    public RelationSchema schema() {
      return RelationSchema.ofNumbers("r", "x");
    }

    @Override
    public void read(int split, Consumer<RowBlock> blocks) {
      for (long index = 0; index < 2; index++) {
        long[][] row = {{10L * split + index}};
        blocks.accept(new RowBlock(schema().types(), row, 1, new SymbolDictionary()));
      }
    }
  }

  private final Map<String, Long> sent = new ConcurrentHashMap<>();

  @Test
  void onlyLostBlocksAreSentAgainAndUnderTheirFirstNumbers() {
    BlockUpload upload = of(3);
    List.of(2, 0, 1)
        .forEach(split -> upload.send("loads/1", split, (request, _) -> record(request)));
    assertEquals(6, sent.size());
    sent.clear();
    upload.sendAgain("loads/1", Set.of(1, 4, 5), (request, _) -> record(request));
    assertEquals(Map.of("r/blocks/1", 21L, "r/blocks/4", 10L, "r/blocks/5", 11L), sent);
  }

  @Test
  void tinyRelationsAreNotWorthRepeating() {
    assertTrue(of(17).isWorthRepeating(2));
    assertFalse(of(400).isWorthRepeating(400));
  }

  private void record(ApiRequest request) {
    sent.put(
        request.target().replaceAll(".*/relations/", ""),
        RowBlock.decode(request.body(), new SymbolDictionary()).columns()[0][0]);
  }

  private static BlockUpload of(int splits) {
    return new BlockUpload(SourceSplit.allOf(List.of(new Pairs(splits))));
  }
}
