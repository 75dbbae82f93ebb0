package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * Every operator's bounds hold all of its results, and admit every error that it meets. The inputs
 * have few rows, so that their bounds are tight, and lie at the edges of the operators' domains.
 */
class ExpressionBoundsTest {
  private static final Map<String, List<String>> VALUES =
      Map.of(
          "number",
              words("0 1 -1 2 -3 100 9007199254740993 9223372036854775807 -9223372036854775808"),
          "unsigned",
              words("0 1 2 3 100 9007199254740993 9223372036854775808 18446744073709551615"),
          "float",
              words(
                  "0 1 -1 2 3 -3 0.5 -0.5 1.5 0.9999999999999999 5e-324 1e-200 710 -750 1e19"
                      + " 1.7e308 -1.7e308 log(0) -log(0)"));

  private static final List<String> ARITHMETIC =
      words(
          "(#+#) (#-#) (#*#) (#/#) (#^#) (#^2) abs(#) min(#,#) max(#,#) if(#<#,#,#) if(x!=0,#,#)"
              + " to_TYPE(to_number(#)) to_TYPE(to_unsigned(#)) to_TYPE(to_float(#))");
  private static final List<String> OF_INTEGERS =
      words("(#%#) ((#)band(#)) ((#)bor(#)) ((#)bshl(#))");
  private static final List<String> OF_FLOATS =
      words(
          "(-#) sqrt(#) cbrt(#) exp(#) log(#) log2(#) log10(#) sin(#) cos(#) tan(#) asin(#) atan(#)"
              + " tanh(#) acosh(#) floor(#) ceil(#) round(#) hypot(#,#) atan2(#,#)");

  @Test
  void holdEveryResultAndAdmitEveryError() {
    long proved =
        IntStream.range(0, Integer.getInteger("plans.count", 20_000))
            .parallel()
            .filter(seed -> isProvedNotToFail(new SeededRandom(seed)))
            .count();
    assertTrue(proved > 5_000, proved + " were proved not to fail");
  }

  private static boolean isProvedNotToFail(SeededRandom random) {
    String type = random.pick(List.of("number", "unsigned", "float", "float"));
    Supplier<String> value =
        () -> "(" + random.pick(Objects.requireNonNull(VALUES.get(type))) + ")";
    String facts =
        Stream.generate(() -> "given(%s, %s).".formatted(value.get(), value.get()))
            .limit(random.between(1, 3))
            .collect(Collectors.joining(" "));
    String declaration = ".decl given(x: TYPE, y: TYPE) ".replace("TYPE", type);
    var given =
        (Outcome.Fixpoint) Example.of(declaration + ".output given " + facts, Map.of()).expected();
    List<List<Value>> rows = List.copyOf(Objects.requireNonNull(given.relations().get("given")));
    String text =
        "%s .input given .decl out(z: TYPE) .output out out(%s) :- given(x, y), %s."
            .formatted(
                declaration,
                expression(random.between(1, 3), type, value, random),
                random.pick(List.of("true", "true", "x != 0", "x > 0", "y <= 1", "y >= 1")))
            .replace("TYPE", type);
    Example example = Example.of(text, Map.of("given", rows));

    InterpretedQuery query = new InterpretedQuery(1, PlannerThresholds.DEFAULT, new Random(1));
    query.supply("given", example.program().relation("given").types(), rows);
    var lowered = ProgramLowering.lower(example.program(), List.of("out"), query.context());
    boolean mayFail = lowered.statistics().mayFail(lowered.program().definition("out"));
    assertTrue(
        DerivedBoundsTest.check(example) || mayFail, () -> "no error is admitted in " + example);
    return !mayFail;
  }

  private static String expression(
      int depth, String type, Supplier<String> value, SeededRandom random) {
    if (depth == 0) {
      return random.chance(0.2)
          ? "as(%s, TYPE)".formatted(value.get())
          : random.pick(List.of("x", "y"));
    }
    String form =
        random.pick(Lists.concat(ARITHMETIC, type.equals("float") ? OF_FLOATS : OF_INTEGERS));
    return Pattern.compile("#")
        .matcher(form)
        .replaceAll(_ ->
            expression(random.between(Math.max(0, depth - 2), depth - 1), type, value, random));
  }

  private static List<String> words(String text) {
    return List.of(text.split(" "));
  }
}
