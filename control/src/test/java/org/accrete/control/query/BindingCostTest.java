package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.program.Program;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.junit.jupiter.api.Test;

/**
 * Binding runs on the leader's control thread, so it may not compare each name with every other.
 */
class BindingCostTest {
  private static final int RELATIONS = 500;

  private long visits;

  @Test
  void eachInputVisitsFewRelationsRulesAndFacts() {
    Program parsed =
        Compiler.compile(
            "p.dl",
            IntStream.range(0, RELATIONS)
                .mapToObj(
                    """
                    .decl stored%1$d, given%1$d, out%1$d(x: number) .input stored%1$d, given%1$d
                    .output out%1$d given%1$d(1). out%1$d(x) :- stored%1$d(x), given%1$d(x).
                    """
                        ::formatted)
                .collect(Collectors.joining()));
    Program program =
        new Program(
            counted(parsed.relations()),
            counted(parsed.rules()),
            counted(parsed.facts()),
            parsed.strata(),
            List.of(),
            List.of(),
            List.of());
    DatasetEntry dataset =
        new DatasetEntry(
            "sky",
            "ada",
            counted(
                IntStream.range(0, RELATIONS)
                    .mapToObj(i -> "stored" + i)
                    .sorted()
                    .map(BindingCostTest::stored)
                    .toList()),
            1,
            1,
            1,
            Optional.empty(),
            1,
            List.of(),
            Optional.empty(),
            0);

    CompiledQuery.Binding binding =
        new CompiledQuery(program, Map.of(), Links.NONE)
            .bind(Optional.of(dataset), _ -> dataset, new Catalogue());

    assertEquals(RELATIONS, binding.read().size());
    assertTrue(visits < 100 * RELATIONS, visits + " visits");
  }

  @Test
  void aRelationIsFoundWhateverOrderItWasGivenIn() {
    List<DatasetEntry.StoredRelation> relations = List.of(stored("c"), stored("a"), stored("b"));
    DatasetEntry dataset = DatasetEntry.empty("sky", "ada", 1).with(relations, 2);
    relations.forEach(each -> assertEquals(Optional.of(each), dataset.find(each.name())));
    assertEquals(Optional.empty(), dataset.find("ab"));
  }

  private static DatasetEntry.StoredRelation stored(String name) {
    return new DatasetEntry.StoredRelation(RelationSchema.ofNumbers(name, "x"), 1, RowOrigin.LOADED)
        .in(List.of(1L));
  }

  private <T> List<T> counted(List<T> items) {
    final class Counted extends AbstractList<T> {
      @Override
      public T get(int index) {
        visits++;
        return items.get(index);
      }

      @Override
      public int size() {
        return items.size();
      }
    }
    return new Counted();
  }
}
