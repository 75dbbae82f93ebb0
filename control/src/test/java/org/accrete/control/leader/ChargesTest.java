package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Account;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.Charges;
import org.accrete.control.state.TablePin;
import org.junit.jupiter.api.Test;

/** Who pays for the catalogue's entries. */
class ChargesTest extends SavingScenario {
  @Test
  void eachEntryIsChargedOnceInWhateverOrderEntriesComeAndGo() {
    save("trees", REACH);
    append(10);
    cluster.ask(new LeaderRequest.AddTag(ADA, "tag", "sky", "v1"), LeaderReply.Done.class);
    cluster.ask(new LeaderRequest.BeginBackup(BOB, "b", "sky"), LeaderReply.BackupBegun.class);
    cluster.putBlock(cluster.beginLoad("other", false), 0, 10);
    long query = submit(BOB, request(COUNTING));
    outputStage(query);
    snapshot(query, List.of());
    List<CatalogueEntry> entries = new ArrayList<>(cluster.state().everything().puts());
    List<Long> expected = holdings(charged(entries));

    for (int seed = 0; seed < 50; seed++) {
      Collections.shuffle(entries, new Random(seed));
      Catalogue state = charged(entries);
      entries.reversed().forEach(state::put);
      assertEquals(expected, holdings(state));
      for (CatalogueEntry entry : entries) {
        assertEquals(state.heapBytes(), holdings(state).stream().mapToLong(each -> each).sum());
        state.remove(entry.key());
      }
      assertEquals(List.of(0L), holdings(state).stream().distinct().toList());
    }
  }

  @Test
  void aDroppedTableIsChargedToTheQueryThatStillReadsIt() {
    submit(BOB, request(REACH));
    assertEquals(0, charges().of(Account.INPUTS).total());
    long table = edge().tables().getFirst();
    drop("sky", Optional.empty());

    assertEquals(0, charges().of(Account.DATASETS).total());
    assertEquals(cluster.state().tableBytes(table), charges().of(Account.INPUTS).heldBy("bob"));
  }

  @Test
  void unfinishedBackupsOfManyRelationsStayWithinTheirShare() {
    save(
        "wide",
        IntStream.range(0, 60)
            .mapToObj(n -> ".decl r%d(x: number) .output r%<d r%<d(1).\n".formatted(n))
            .collect(Collectors.joining()));
    for (int i = 0; i < 1300; i++) {
      cluster.deliver(new LeaderRequest.BeginBackup(BOB, "b" + i, "wide"), Optional.empty());
    }
    cluster.ask(new LeaderRequest.BeginBackup(ADA, "b", "wide"), LeaderReply.BackupBegun.class);

    Catalogue state = cluster.state();
    long bytes = state.all(TablePin.class).stream().mapToLong(state::bytesOf).sum();
    assertTrue(
        bytes < state.view().catalogueBytes() / 32, bytes + " of " + state.view().catalogueBytes());
  }

  private Charges charges() {
    return charged(cluster.state().everything().puts()).charges();
  }

  private static Catalogue charged(List<CatalogueEntry> entries) {
    Catalogue state = Catalogue.withCharges();
    entries.forEach(state::put);
    return state;
  }

  private static List<Long> holdings(Catalogue state) {
    return Stream.of(Account.values())
        .flatMap(account -> Stream.of("", "ada", "bob").map(state.charges().of(account)::heldBy))
        .toList();
  }
}
