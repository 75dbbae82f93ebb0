package org.accrete.verification;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A page's code blocks as one bash script. CONTRIBUTING.md says how each kind of block is run.
 *
 * @param files the files that the script reads, by name
 * @param outputs the page's {@code text} blocks. The script prints {@link #OUTPUT_SHOWN} at each
 * @param untested the blocks that are neither in the script nor marked as not run
 */
public record PageExamples(
    String script, Map<String, String> files, List<String> outputs, List<String> untested) {
  public static final String OUTPUT_SHOWN = "-- the page shows the output so far --\n";

  private static final Pattern NONE_RUN = Pattern.compile("(?m)^<!-- no example is run: .+ -->$");
  private static final Pattern EXAMPLE =
      Pattern.compile(
          """
          (?mx) ^<!--\\ test:\\ (?<hidden>.+)\\ -->$
          | (?: (?<skipped><!--\\ not\\ run:\\ .+\\ -->)\\s+ | Save\\sthis\\sas\\s`(?<file>[\\w.-]+)`:\\s+ )?
            ```(?<language>\\w*)\\n (?<code>(?s:.*?)) \\ *```
          | (?<=\\n\\n) \\ {4}(?<indented>\\S.*)
          """);

  /** Every page but those of the journal, whose examples are history. */
  public static List<Path> pages(Path root) throws IOException {
    return MarkdownLinks.pages(root).stream()
        .filter(page -> !page.startsWith(root.resolve("journal")))
        .toList();
  }

  public static PageExamples of(Path page) throws IOException {
    return parse(Files.readString(page));
  }

  static PageExamples parse(String page) {
    StringBuilder script = new StringBuilder();
    StringBuilder python = new StringBuilder();
    Map<String, String> files = new LinkedHashMap<>();
    List<String> outputs = new ArrayList<>();
    List<String> untested = new ArrayList<>();
    String tested = NONE_RUN.matcher(page).find() ? "" : page;
    for (MatchResult example : EXAMPLE.matcher(tested).results().toList()) {
      String code = example.group("code");
      if (example.group("hidden") != null) {
        script.append(example.group("hidden")).append('\n');
      } else if (example.group("indented") != null) {
        untested.add(example.group("indented"));
      } else if (example.group("file") != null) {
        files.put(example.group("file"), code);
      } else if (example.group("skipped") == null) {
        switch (example.group("language")) {
          case "sh" -> script.append(code);
          case "python" -> python.append(code);
          case "prolog" -> {
            String file = "example-" + files.size() + ".dl";
            files.put(file, code);
            script.append(
                "accrete check %s 2>/dev/null || accrete check %s --dataset box\n"
                    .formatted(file, file));
          }
          case "text" -> {
            script.append("printf %s '" + OUTPUT_SHOWN + "'\n");
            outputs.add(code);
          }
          default -> untested.add(code);
        }
      }
    }
    if (!python.isEmpty()) {
      files.put("example.py", python.toString());
      script.append("python3 example.py\n");
    }
    return new PageExamples(script.toString(), files, outputs, untested);
  }
}
