package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.control.api.QueryResult;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRoutesTest {
  private static final int COLUMNS = 4096;
  private static final int GROUP_ROWS = 256;
  private static final int ROWS = 1 << 16;

  @ParameterizedTest
  @ValueSource(ints = {16, 1024})
  void aWideRelationIsCutIntoFilesOfFewRowGroups(int partRows) {
    RelationSchema schema =
        RelationSchema.ofNumbers(
            "r", IntStream.range(0, COLUMNS).mapToObj(i -> "c" + i).toArray(String[]::new));
    List<Part> parts =
        IntStream.range(0, ROWS / partRows)
            .mapToObj(i -> new Part(1, i, 0, partRows, 1, 0))
            .toList();
    long rows = 0;
    for (List<BackupRoutes.PartSlice> file :
        BackupRoutes.cutIntoFiles(new QueryResult.Relation(schema, ROWS, 0, parts), ROWS)) {
      int groups = 0;
      for (BackupRoutes.PartSlice slice : file) {
        groups += Math.ceilDiv(slice.rows(), GROUP_ROWS);
        rows += slice.rows();
      }
      assertTrue(groups * COLUMNS <= 1 << 15);
    }
    assertEquals(ROWS, rows);
  }
}
