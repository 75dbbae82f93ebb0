package org.accrete.workloads;

import java.util.List;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * Inputs for programs whose answers are quadratic. Links stay inside clusters of a fixed size, so
 * that the answer grows in step with the input, and the cluster size sets how much larger it is.
 */
final class ClusteredLinks {
  static final GeneratorOption CLUSTER =
      new GeneratorOption("cluster", "128", "how many ids can be linked together");

  private final GeneratorSpec spec;
  private final long size;
  private final StatelessRandom ids;

  ClusteredLinks(GeneratorSpec spec) {
    this.spec = spec;
    size = spec.number(CLUSTER, 2, 1 << 20);
    ids = spec.random("ids");
  }

  /** Random recursive trees: everyone but a cluster's founder has an earlier member as parent. */
  List<RowSource> families() {
    return List.of(toEarlierMembers(RelationSchema.ofNumbers("parent", "child", "parent"), 1));
  }

  /** Each paper cites two earlier ones of its field. */
  List<RowSource> citations() {
    return List.of(toEarlierMembers(RelationSchema.ofNumbers("cites", "citing", "cited"), 2));
  }

  /** The four statements of Andersen's analysis, with a variable for each statement. */
  List<RowSource> pointers() {
    return List.of(
        statements(RelationSchema.ofNumbers("copy", "to", "from"), 50),
        statements(RelationSchema.ofNumbers("address", "pointer", "target"), 30),
        statements(RelationSchema.ofNumbers("load", "to", "pointer"), 10),
        statements(RelationSchema.ofNumbers("store", "pointer", "from"), 10));
  }

  private RowSource toEarlierMembers(RelationSchema schema, int linksPerMember) {
    StatelessRandom choices = spec.random(schema.relation());
    return GeneratedRelation.rowByRow(
        schema,
        spec.rows(),
        (link, rows) -> {
          long linking = link / linksPerMember;
          long founder = linking / (size - 1) * size;
          long rank = 1 + linking % (size - 1);
          rows.add(ids.bits(founder + rank), ids.bits(founder + choices.below(link, rank)));
        });
  }

  private RowSource statements(RelationSchema schema, int percent) {
    StatelessRandom choices = spec.random(schema.relation());
    long count = Math.ceilDiv(spec.rows() * percent, 100);
    return GeneratedRelation.rowByRow(
        schema,
        count,
        (statement, rows) -> {
          long first = statement * 100 / percent / size * size;
          // Of two draws the lower: some variables are mentioned far more often than others.
          long right =
              Math.min(choices.below(3 * statement, size), choices.below(3 * statement + 1, size));
          long left = choices.below(3 * statement + 2, size);
          rows.add(ids.bits(first + left), ids.bits(first + right));
        });
  }
}
