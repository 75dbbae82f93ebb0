package org.accrete.formats.hdf5;

import io.jhdf.LocalHeap;
import io.jhdf.Superblock;
import io.jhdf.Utils;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.message.AttributeInfoMessage;
import io.jhdf.object.message.LinkInfoMessage;
import io.jhdf.object.message.LinkMessage;
import io.jhdf.object.message.SymbolTableMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ReaderGuard;
import org.jspecify.annotations.Nullable;

/**
 * A group or a dataset, read only when it is asked for. jHDF's own groups parse every child at
 * once, so one that it cannot read would hide all the others. They also follow links into other
 * files without asking whether the user may read those.
 */
public final class Hdf5Object {
  private static final int MOST_LINKS = 16;

  /** What a name in a group leads to. */
  private sealed interface Target {}

  private record Hard(long address) implements Target {}

  private record Soft(String path) implements Target {}

  private record External(String file, String path) implements Target {}

  private final Hdf5File owner;
  private final ReaderGuard guard;
  private final HdfBackingStorage file;
  private final String path;
  private final long headerAddress;
  private @Nullable Hdf5Header parsedHeader;
  private @Nullable Map<String, Hdf5Attribute> attributes;
  private @Nullable Map<String, Target> links;

  private Hdf5Object(Hdf5File owner, String path, long headerAddress) {
    this.owner = owner;
    guard = owner.guard();
    file = owner.storage();
    this.path = path;
    this.headerAddress = headerAddress;
  }

  static Hdf5Object root(Hdf5File owner) {
    HdfBackingStorage file = owner.storage();
    long address =
        owner
            .guard()
            .call(
                "the file",
                () ->
                    file.getSuperblock() instanceof Superblock.SuperblockV0V1 old
                        ? SymbolTable.entryAt(
                                file,
                                old.getRootGroupSymbolTableAddress() - old.getBaseAddressByte())
                            .header()
                        : ((Superblock.SuperblockV2V3) file.getSuperblock())
                            .getRootGroupObjectHeaderAddress());
    return new Hdf5Object(owner, "", address);
  }

  /** The path from the root, such as {@code /PartType1/ParticleIDs}. */
  public String path() {
    return "/" + path;
  }

  /** The names in a group. A dataset has none. */
  public List<String> names() {
    return List.copyOf(links().keySet());
  }

  /** The object at a path from here, or from the root if the path begins with a slash. */
  public Optional<Hdf5Object> find(String relative) {
    return find(relative, 0);
  }

  /** The values of an attribute, as {@link Number}s, or the bytes of strings. */
  public Optional<List<Object>> attribute(String name) {
    return guard.call(
        "the attribute " + name + " of " + path(),
        () ->
            Optional.ofNullable(attributes().get(name)).map(found -> found.values(file, header())));
  }

  public List<String> attributeNames() {
    return guard.call("the attributes of " + path(), () -> List.copyOf(attributes().keySet()));
  }

  boolean isDataset() {
    return header().has(Hdf5Header.DATASPACE);
  }

  Hdf5Dataset dataset() {
    if (!isDataset()) {
      throw error(path() + " is not a dataset", "Name a dataset in it, as Group/Dataset.");
    }
    return guard.call(path(), () -> Hdf5Dataset.of(path(), file, header()));
  }

  Hdf5File owner() {
    return owner;
  }

  /** The object that a reference here leads to. It has no path of its own, and takes this one. */
  Hdf5Object referent(long address) {
    return new Hdf5Object(owner, path, address);
  }

  DataType elementType() {
    return guard.call(path(), header()::elementType);
  }

  ReaderGuard guard() {
    return guard;
  }

  InputError error(String problem, String remedy) {
    return new InputError(guard.file().toString(), problem, remedy);
  }

  private Optional<Hdf5Object> find(String relative, int linksFollowed) {
    Optional<Hdf5Object> found = Optional.of(relative.startsWith("/") ? root(owner) : this);
    for (String step : relative.split("/", -1)) {
      found = step.isEmpty() ? found : found.flatMap(group -> group.child(step, linksFollowed));
    }
    return found;
  }

  private Optional<Hdf5Object> child(String name, int linksFollowed) {
    String childPath = path.isEmpty() ? name : path + "/" + name;
    return switch (links().get(name)) {
      case null -> Optional.empty();
      case Hard(long address) -> Optional.of(new Hdf5Object(owner, childPath, address));
      case Soft(String target) when linksFollowed < MOST_LINKS -> find(target, linksFollowed + 1);
      case External(String other, String target) when linksFollowed < MOST_LINKS ->
          owner.linked(other).root().find(target, linksFollowed + 1);
      default ->
          throw error(
              "/" + childPath + " links in a circle", "Load the file that holds the data itself.");
    };
  }

  Hdf5Header header() {
    if (parsedHeader == null) {
      parsedHeader = guard.call(path(), () -> new Hdf5Header(file, headerAddress));
    }
    return parsedHeader;
  }

  /** Attributes are in the header, or in a heap if there are many. */
  private Map<String, Hdf5Attribute> attributes() {
    if (attributes == null) {
      List<ByteBuffer> messages = new ArrayList<>(header().bodies(Hdf5Header.ATTRIBUTE));
      for (var info : header().parsed(Hdf5Header.ATTRIBUTE_INFO, AttributeInfoMessage.class)) {
        messages.addAll(
            inHeap(
                info.getFractalHeapAddress(),
                info.getAttributeNameBTreeAddress(),
                name -> name.slice(0, 8)));
      }
      Map<String, Hdf5Attribute> found = new TreeMap<>();
      messages.stream().map(Hdf5Attribute::of).forEach(each -> found.put(each.name(), each));
      attributes = found;
    }
    return attributes;
  }

  /** The messages in a heap, if there is one. Each record of its index holds the id of one. */
  private List<ByteBuffer> inHeap(long heapAddress, long index, UnaryOperator<ByteBuffer> id) {
    if (BoundedStorage.isUndefined(heapAddress, file)) {
      return List.of();
    }
    BoundedStorage storage = new BoundedStorage(file);
    DenseStorage heap = new DenseStorage(storage, heapAddress);
    return RecordTree.records(storage, index).stream().map(id).map(heap::object).toList();
  }

  private Map<String, Target> links() {
    if (links == null) {
      Hdf5Header header = header();
      links =
          guard.call(
              "the group " + path(),
              () ->
                  header.has(Hdf5Header.SYMBOL_TABLE)
                      ? symbolTable(
                          header
                              .parsed(Hdf5Header.SYMBOL_TABLE, SymbolTableMessage.class)
                              .getFirst())
                      : linkMessages(header));
    }
    return links;
  }

  /** A group in the format of HDF5 1.6, which is still what most codes write. */
  private Map<String, Target> symbolTable(SymbolTableMessage table) {
    HdfBackingStorage storage = new BoundedStorage(file);
    ByteBuffer names = new LocalHeap(storage, table.getLocalHeapAddress()).getDataBuffer();
    // Any number of entries may refer to one long name.
    BoundedStorage allowance = new BoundedStorage(file);
    IntFunction<String> text =
        at -> {
          String name = Utils.readUntilNull(names.position(at));
          allowance.spend(name.length());
          return name;
        };
    Map<String, Target> found = new TreeMap<>();
    for (SymbolTable.Entry entry : SymbolTable.entries(storage, table.getBTreeAddress())) {
      found.put(
          text.apply(entry.name()),
          entry.softLink().isPresent()
              ? new Soft(text.apply(entry.softLink().getAsInt()))
              : new Hard(entry.header()));
    }
    return found;
  }

  /** A newer group has its links in its header, or in a heap if there are many. */
  private Map<String, Target> linkMessages(Hdf5Header header) {
    List<ByteBuffer> messages = new ArrayList<>(header.bodies(Hdf5Header.LINK));
    for (LinkInfoMessage info : header.parsed(Hdf5Header.LINK_INFO, LinkInfoMessage.class)) {
      messages.addAll(
          inHeap(
              info.getFractalHeapAddress(),
              info.getBTreeNameIndexAddress(),
              name -> name.position(4)));
    }
    Map<String, Target> found = new TreeMap<>();
    for (ByteBuffer message : messages) {
      LinkMessage link = LinkMessage.fromBuffer(message, file.getSuperblock());
      found.put(
          link.getLinkName(),
          switch (link.getLinkType()) {
            case HARD -> new Hard(link.getHardLinkAddress());
            case SOFT -> new Soft(link.getSoftLink());
            case EXTERNAL -> new External(link.getExternalFile(), link.getExternalPath());
          });
    }
    return found;
  }
}
