package org.accrete.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.server.process.ChecksummedFile;
import org.accrete.server.process.FolderListing;
import org.accrete.server.security.Credentials;

/**
 * A cluster's {@link AddressBook}s, which are the files {@code moves/1}, {@code moves/2} and so on
 * in its credentials.
 *
 * <p>Invariant: they form one sequence. Only the original credentials take a move, and each number
 * can be created once.
 */
public record Moves(Credentials credentials) {
  /** The book of the latest move. */
  public AddressBook latest() throws IOException {
    return book(count());
  }

  /** Whether these credentials have taken that very move. */
  boolean include(int number, String key) throws IOException {
    return number <= count() && book(number).key().equals(key);
  }

  private AddressBook book(int number) throws IOException {
    if (number == 0) {
      return AddressBook.UNMOVED;
    }
    List<String> lines = new String(ChecksummedFile.read(file(number)), UTF_8).lines().toList();
    Map<String, String> addresses = new TreeMap<>();
    for (String line : lines.subList(1, lines.size())) {
      int space = line.indexOf(' ');
      addresses.put(line.substring(0, space), line.substring(space + 1));
    }
    return new AddressBook(number, lines.getFirst(), addresses);
  }

  /** Records a move durably. Nodes that still run on these credentials then stop. */
  public AddressBook add(Map<String, String> changes) throws IOException {
    requireOriginal();
    AddressBook next = latest().after(changes);
    StringBuilder text = new StringBuilder(next.key() + "\n");
    next.addresses().forEach((name, address) -> text.append(name + " " + address + "\n"));
    Path drafts = Files.createTempDirectory(Files.createDirectories(folder()), "draft");
    Path draft = drafts.resolve("book");
    try {
      ChecksummedFile.write(draft, text.toString().getBytes(UTF_8));
      Files.createLink(file(next.number()), draft);
    } catch (FileAlreadyExistsException e) {
      throw new IOException("another command has just moved this cluster", e);
    } finally {
      Files.deleteIfExists(draft);
      var _ = drafts.toFile().delete();
    }
    Credentials.sync(folder());
    Credentials.sync(credentials.folder());
    return next;
  }

  /** Refuses a copy of the credentials, beside which the original's cluster could run. */
  private void requireOriginal() throws IOException {
    if (!credentials.exist()) {
      throw new IOException("there are no credentials in " + credentials.folder());
    }
    if (!credentials.claimOriginal()) {
      throw new IOException(
          ("the credentials in %s are a copy, and the original's cluster may still be in use. Use"
                  + " the original, or give the copy an identity of its own with `accrete recover`")
              .formatted(credentials.folder()));
    }
  }

  /** Lists the folder, since NFS may answer from its cache that a single file is missing. */
  int count() throws IOException {
    if (!FolderListing.names(credentials.folder()).contains("moves")) {
      return 0;
    }
    return FolderListing.names(folder()).stream()
        .filter(name -> name.matches("[0-9]{1,9}"))
        .mapToInt(Integer::parseInt)
        .max()
        .orElse(0);
  }

  private Path folder() {
    return credentials.folder().resolve("moves");
  }

  private Path file(int number) {
    return folder().resolve(Integer.toString(number));
  }
}
