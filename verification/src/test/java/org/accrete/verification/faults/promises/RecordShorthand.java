package org.accrete.verification.faults.promises;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.Json;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.SaveState;
import org.accrete.core.rows.RowOrigin;
import org.accrete.verification.faults.history.Event.Exchange;

/**
 * Records that are short enough to read. An event is written with single quotes. An exchange is
 * {@code TIME METHOD TARGET REPLY}, and its reply may be {@code {KIND KEY=VALUE ...}}, with
 * underscores for spaces.
 */
final class RecordShorthand {
  private RecordShorthand() {}

  static List<String> expand(String text) {
    return text.replace('\'', '"')
        .lines()
        .map(line -> Character.isDigit(line.charAt(0)) ? exchange(line.split(" ", 4)) : line)
        .toList();
  }

  private static String exchange(String[] words) {
    long time = Long.parseLong(words[0]);
    String reply = words[3].startsWith("{\"") ? words[3] : Json.text(reply(words[3]));
    return "Exchange "
        + Json.text(
            new Exchange(time, time + 10, "vera", "a:1", words[1], words[2], "", 200, reply));
  }

  private static Object reply(String text) {
    Map<String, String> fields = new HashMap<>();
    Pattern.compile("(\\w+)=([^ }]+)")
        .matcher(text)
        .results()
        .forEach(field -> fields.put(field.group(1), field.group(2).replace('_', ' ')));
    if (text.startsWith("{datasets")) {
      return new DatasetInfo.Listing(
          List.of(dataset("d", fields, "rows"), dataset("v", fields, "a", "b")));
    }
    return text.startsWith("{cluster") ? cluster(fields) : status(fields);
  }

  /** It has those of the relations whose rows the fields give. */
  private static DatasetInfo dataset(String name, Map<String, String> fields, String... relations) {
    List<DatasetInfo.Stored> stored =
        Stream.of(relations)
            .filter(fields::containsKey)
            .map(each ->
                new DatasetInfo.Stored(
                    each,
                    List.of(),
                    0,
                    false,
                    number(fields, each),
                    0,
                    "1",
                    "1",
                    false,
                    false,
                    null,
                    List.of(),
                    1,
                    false,
                    RowOrigin.LOADED))
            .toList();
    return new DatasetInfo(
        name, "vera", "1", stored, 0, 0, null, List.of(), null, null, null, null);
  }

  private static Object cluster(Map<String, String> fields) {
    Map<String, Object> node =
        new HashMap<>(
            Map.of(
                "id",
                "b:1",
                "name",
                "b:1",
                "host",
                "b",
                "data_dir",
                "",
                "partitions",
                3,
                "owned",
                List.of()));
    node.putAll(fields);
    return Map.of(
        "url",
        "",
        "cluster_id",
        "",
        "lost",
        List.of(),
        "warnings",
        List.of(),
        "under_replicated",
        number(fields, "copies"),
        "nodes",
        List.of(node));
  }

  private static Object status(Map<String, String> fields) {
    Map<String, Object> status = new HashMap<>(fields);
    status.put("program", fields.getOrDefault("name", "q.dl"));
    status.put("owner", "vera");
    status.put("save", SaveState.NOT_ASKED);
    status.put("sizes", Map.of());
    status.put("warnings", List.of());
    status.put("notes", List.of());
    QueryStatus.Stage stage =
        new QueryStatus.Stage(
            fields.getOrDefault("title", ""), 0, 0, true, 0, 0, 0, 0, 0, 0, 0, 0, List.of());
    status.put("stages", Collections.nCopies(number(fields, "stages"), stage));
    int lost = number(fields, "lost");
    status.put(
        "recoveries",
        lost == 0
            ? List.of()
            : List.of(new QueryStatus.Recovery(fields.getOrDefault("cause", ""), lost, 2)));
    String digest = fields.get("digest");
    status.put(
        "outputs",
        digest == null ? Map.of() : Map.of("r", new OutputInfo(2, digest, List.of(), List.of())));
    return status;
  }

  private static int number(Map<String, String> fields, String name) {
    return Integer.parseInt(fields.getOrDefault(name, "0"));
  }
}
