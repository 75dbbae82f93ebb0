package org.accrete.compiler.program;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.accrete.compiler.Compiler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnUseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          r(x) :- e(x, _).                     | false
          r(x) :- e(x, _), !e(x + 1, _).       | false
          r(w) :- e(_, w).                     | true
          r(x) :- e(x, x).                     | true
          r(x) :- e(x, 1).                     | true
          r(x) :- e(x, w), w > 1.              | true
          r(x) :- e(x, _), !e(_, x).           | true
          r(n) :- n = count : { e(_, _) }.     | true
          .printsize e                         | true
          """)
  void theLastColumnOfAnInput(String rule, boolean isRead) {
    Program program =
        Compiler.compile(
            "p.dl", ".decl e(x: number, w: number) .input e .decl r(x: number) .output r " + rule);
    assertEquals(isRead, ColumnUse.isRead(program, program.relation("e"), 1));
  }
}
