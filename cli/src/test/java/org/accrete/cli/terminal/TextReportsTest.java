package org.accrete.cli.terminal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.client.api.DatasetInfo;
import org.accrete.core.rows.RowOrigin;
import org.junit.jupiter.api.Test;

class TextReportsTest {
  @Test
  void rowsThatWereNotCountedAreGivenAsTheyWereLoaded() {
    assertEquals("8", rows(8, true, 16));
    assertEquals("8 loaded", rows(8, false, 8));
    assertEquals("16 loaded, 8 of them again", rows(8, false, 16));
  }

  private static String rows(long rows, boolean exact, long loaded) {
    return TextReports.rows(
        new DatasetInfo.Stored(
            "edge",
            List.of(),
            rows,
            exact,
            loaded,
            0,
            "1",
            "1",
            false,
            false,
            null,
            List.of(),
            1,
            false,
            RowOrigin.LOADED));
  }
}
