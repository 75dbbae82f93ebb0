package org.accrete.server.routes;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.SubmissionInfo;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.server.library.RuleLibrary;

/** Makes the {@link Invocation} of a submission, and shows it. */
final class Invocations {
  /** The coordinators keep these texts for as long as the query's answer. */
  private static final int MOST_SOURCE_CHARACTERS = 8 << 10;

  private static final int MOST_FACT_BYTES = 32 << 10;

  private Invocations() {}

  /**
   * The options of a submission that has compiled.
   *
   * @param facts its facts and blocks, encoded
   */
  static Invocation of(QuerySubmission given, Program program, Map<String, List<byte[]>> facts) {
    ProgramText source = given.program();
    boolean hasOwnFiles = source.includes() != null && !source.includes().isEmpty();
    Optional<String> library = hasOwnFiles ? Optional.empty() : libraryName(source);
    boolean keepsSource =
        library.isEmpty() && source.text().length() <= MOST_SOURCE_CHARACTERS && !hasOwnFiles;
    Map<String, Long> rows = new TreeMap<>();
    facts.forEach((relation, blocks) -> {
      int arity = program.find(relation).map(found -> Math.max(1, found.arity())).orElse(1);
      rows.put(relation, blocks.stream().mapToLong(RowBlock::valuesIn).sum() / arity);
    });
    return new Invocation(
        library.orElse(""),
        keepsSource ? source.text() : "",
        ProgramLinker.datasets(given),
        new TreeMap<>(requireNonNullElse(given.use(), Map.of())),
        new TreeMap<>(requireNonNullElse(given.parameters(), Map.of())),
        requireNonNullElse(given.only(), List.of()),
        asText(program, facts),
        rows,
        Invocation.REVISION);
  }

  static SubmissionInfo info(QueryRequest request) {
    Invocation given = request.invocation();
    return new SubmissionInfo(
        new ProgramText(request.programName(), request.program()),
        given.library().isEmpty() ? null : given.library(),
        given.source().isEmpty() ? null : given.source(),
        given.datasets().isEmpty() ? request.dataset().stream().toList() : given.datasets(),
        given.use(),
        given.parameters(),
        given.only(),
        given.facts(),
        given.factRows(),
        given.listsEveryFact() && !isOfAnEarlierRelease(request));
  }

  /** Such a query shows that it had options, but has no record of them, nor of its facts. */
  static boolean isOfAnEarlierRelease(QueryRequest request) {
    return request.invocation().equals(Invocation.NONE)
        && (request.dataset().isPresent() || request.program().contains("\n#line 1 \"<"));
  }

  /** Clients send a library program's text, which the command has given its included files. */
  private static Optional<String> libraryName(ProgramText given) {
    return Optional.of(given.name())
        .filter(name -> name.matches("[\\w-]+\\.dl"))
        .map(name -> name.substring(0, name.lastIndexOf('.')))
        .filter(name ->
            RuleLibrary.find(name)
                .filter(own ->
                    given.text().equals(own.text())
                        || given
                            .text()
                            .equals(Linker.include(own.name(), own.text(), IncludedFiles.NONE)))
                .isPresent());
  }

  /** None if they are many, or if one has a value that a program cannot write. */
  private static List<String> asText(Program program, Map<String, List<byte[]>> facts) {
    List<byte[]> blocks = facts.values().stream().flatMap(List::stream).toList();
    if (blocks.stream().mapToLong(RowBlock::valuesIn).sum() > Invocation.MOST_FACT_VALUES
        || blocks.stream().mapToLong(block -> block.length).sum() > MOST_FACT_BYTES) {
      return List.of();
    }
    List<String> texts = new ArrayList<>();
    try {
      facts.forEach(
          (relation, own) -> own.forEach(block -> texts.addAll(asText(program, relation, block))));
    } catch (IllegalArgumentException | ProgramError _) {
      // If the block itself is at fault, the leader says so.
      return List.of();
    }
    return texts;
  }

  private static List<String> asText(Program program, String relation, byte[] encoded) {
    RowBlock block = RowBlock.decodeInput(encoded, new SymbolDictionary());
    List<String> texts =
        IntStream.range(0, block.rows()).mapToObj(row -> fact(relation, block, row)).toList();
    List<Fact> read = texts.stream().map(text -> Compiler.fact(program, text)).toList();
    RowBlock again = Fact.block(program.relation(relation), read, block.symbols());
    if (!Arrays.deepEquals(again.columns(), block.columns())) {
      throw new IllegalArgumentException("the facts of " + relation + " cannot be written");
    }
    return texts;
  }

  private static String fact(String relation, RowBlock block, int row) {
    StringJoiner fact = new StringJoiner(", ", relation + "(", ")");
    for (int column = 0; column < block.types().size(); column++) {
      Type type = block.types().get(column);
      String value = Values.print(type, block.columns()[column][row], block.symbols());
      fact.add(type == Type.SYMBOL ? Linker.quoted(value) : value);
    }
    return fact.toString();
  }
}
