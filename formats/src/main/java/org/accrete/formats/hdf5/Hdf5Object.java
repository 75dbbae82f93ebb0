package org.accrete.formats.hdf5;

import io.jhdf.AbstractNode;
import io.jhdf.Constants;
import io.jhdf.FractalHeap;
import io.jhdf.GroupSymbolTableNode;
import io.jhdf.HdfFile;
import io.jhdf.LocalHeap;
import io.jhdf.ObjectHeader;
import io.jhdf.SymbolTableEntry;
import io.jhdf.Utils;
import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.api.NodeType;
import io.jhdf.btree.BTreeV1;
import io.jhdf.btree.BTreeV2;
import io.jhdf.btree.record.LinkNameForIndexedGroupRecord;
import io.jhdf.dataset.DatasetLoader;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.message.DataSpaceMessage;
import io.jhdf.object.message.LinkInfoMessage;
import io.jhdf.object.message.LinkMessage;
import io.jhdf.object.message.SymbolTableMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ReaderGuard;
import org.jspecify.annotations.Nullable;

/**
 * A group or a dataset, read only when it is asked for. jHDF's own groups parse every child at
 * once, so one that it cannot read (a virtual dataset, a region reference) would hide all the
 * others. They also follow links into other files, which the user may not be allowed to read.
 */
public final class Hdf5Object {
  private static final int MOST_LINKS = 16;
  private static final int SOFT_LINK_ENTRY = 2;

  /** What a name in a group leads to. */
  private sealed interface Target {}

  private record Hard(long address) implements Target {}

  private record Soft(String path) implements Target {}

  private record External() implements Target {}

  /** Borrows jHDF's parsing of an object's header and attributes. */
  private final class Parsed extends AbstractNode {
    Parsed() {
      super(file.getHdfBackingStorage(), headerAddress, path, file);
    }

    @Override
    public NodeType getType() {
      return NodeType.GROUP;
    }
  }

  private final ReaderGuard guard;
  private final HdfFile file;
  private final String path;
  private final long headerAddress;
  private final Parsed parsed;
  private @Nullable Map<String, Target> links;

  private Hdf5Object(ReaderGuard guard, HdfFile file, String path, long headerAddress) {
    this.guard = guard;
    this.file = file;
    this.path = path;
    this.headerAddress = headerAddress;
    parsed = new Parsed();
  }

  static Hdf5Object root(ReaderGuard guard, HdfFile file) {
    return new Hdf5Object(guard, file, "", file.getAddress());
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
        () -> Optional.ofNullable(parsed.getAttribute(name)).map(this::values));
  }

  List<String> attributeNames() {
    return guard.call(
        "the attributes of " + path(),
        () -> parsed.getAttributes().keySet().stream().sorted().toList());
  }

  boolean isDataset() {
    return header().hasMessageOfType(DataSpaceMessage.class);
  }

  Dataset dataset() {
    if (!isDataset()) {
      throw error(path() + " is not a dataset", "Name a dataset in it, as Group/Dataset.");
    }
    return guard.call(
        path(),
        () -> DatasetLoader.createDataset(file.getHdfBackingStorage(), header(), path, file));
  }

  /** The dataset's own method is wrong for a named type. */
  DataType elementType() {
    return guard.call(
        path(), () -> HeaderMessages.elementType(file.getHdfBackingStorage(), header()));
  }

  ReaderGuard guard() {
    return guard;
  }

  InputError error(String problem, String remedy) {
    return new InputError(guard.file().toString(), problem, remedy);
  }

  private Optional<Hdf5Object> find(String relative, int linksFollowed) {
    Optional<Hdf5Object> found = Optional.of(relative.startsWith("/") ? root(guard, file) : this);
    for (String step : relative.split("/", -1)) {
      found = step.isEmpty() ? found : found.flatMap(group -> group.child(step, linksFollowed));
    }
    return found;
  }

  private Optional<Hdf5Object> child(String name, int linksFollowed) {
    String childPath = path.isEmpty() ? name : path + "/" + name;
    return switch (links().get(name)) {
      case null -> Optional.empty();
      case Hard(long address) -> Optional.of(new Hdf5Object(guard, file, childPath, address));
      case Soft(String target) when linksFollowed < MOST_LINKS -> find(target, linksFollowed + 1);
      default ->
          throw error(
              "/" + childPath + " links to another file, or in a circle",
              "Load the file that holds the data itself.");
    };
  }

  ObjectHeader header() {
    try {
      return guard.call(path(), parsed::getHeader);
    } catch (InputError unreadable) {
      if (String.valueOf(unreadable.getMessage()).contains("Virtual storage")) {
        throw error(
            path() + " is a virtual dataset, whose rows are in other files",
            "Load those files instead, with a pattern such as snap_0001.*.hdf5.");
      }
      throw unreadable;
    }
  }

  private Map<String, Target> links() {
    if (links == null) {
      ObjectHeader header = header();
      links =
          guard.call(
              "the group " + path(),
              () ->
                  header.hasMessageOfType(SymbolTableMessage.class)
                      ? symbolTable(header.getMessageOfType(SymbolTableMessage.class))
                      : linkMessages(header));
    }
    return links;
  }

  /** A group in the format of HDF5 1.6, which is still what most codes write. */
  private Map<String, Target> symbolTable(SymbolTableMessage table) {
    HdfBackingStorage storage = file.getHdfBackingStorage();
    ByteBuffer names = new LocalHeap(storage, table.getLocalHeapAddress()).getDataBuffer();
    Map<String, Target> found = new TreeMap<>();
    for (long node :
        BTreeV1.createGroupBTree(storage, table.getBTreeAddress()).getChildAddresses()) {
      for (SymbolTableEntry entry :
          new GroupSymbolTableNode(storage, node).getSymbolTableEntries()) {
        found.put(
            Utils.readUntilNull(names.position(entry.getLinkNameOffset())),
            entry.getCacheType() == SOFT_LINK_ENTRY
                ? new Soft(Utils.readUntilNull(names.position(entry.getLinkValueOffset())))
                : new Hard(entry.getObjectHeaderAddress()));
      }
    }
    return found;
  }

  /** A newer group has its links in its header, or in a heap if there are many. */
  private Map<String, Target> linkMessages(ObjectHeader header) {
    HdfBackingStorage storage = file.getHdfBackingStorage();
    List<LinkMessage> messages = new ArrayList<>(header.getMessagesOfType(LinkMessage.class));
    for (LinkInfoMessage info : header.getMessagesOfType(LinkInfoMessage.class)) {
      if (info.getBTreeNameIndexAddress() != Constants.UNDEFINED_ADDRESS) {
        FractalHeap heap = new FractalHeap(storage, info.getFractalHeapAddress());
        new BTreeV2<LinkNameForIndexedGroupRecord>(storage, info.getBTreeNameIndexAddress())
            .getRecords()
            .forEach(name ->
                messages.add(
                    LinkMessage.fromBuffer(heap.getId(name.getId()), storage.getSuperblock())));
      }
    }
    Map<String, Target> found = new TreeMap<>();
    for (LinkMessage link : messages) {
      found.put(
          link.getLinkName(),
          switch (link.getLinkType()) {
            case HARD -> new Hard(link.getHardLinkAddress());
            case SOFT -> new Soft(link.getSoftLink());
            case EXTERNAL -> new External();
          });
    }
    return found;
  }

  private List<Object> values(Attribute attribute) {
    DataType type = attribute.getDataType();
    if (Hdf5String.is(type) && !attribute.isEmpty()) {
      Hdf5String strings = new Hdf5String(type, file.getHdfBackingStorage());
      ByteBuffer elements = attribute.getBuffer();
      return IntStream.range(0, Math.toIntExact(attribute.getSize()))
          .<Object>mapToObj(
              index -> strings.read(elements, elements.position() + index * type.getSize()))
          .toList();
    }
    Object data = attribute.getData();
    if (data == null || !data.getClass().isArray()) {
      return data == null ? List.of() : List.of(data);
    }
    return IntStream.range(0, Array.getLength(data))
        .mapToObj(index -> Array.get(data, index))
        .toList();
  }
}
