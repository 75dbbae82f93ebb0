package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.control.api.Caller;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Tagging;
import org.accrete.control.api.Versioned;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;

/**
 * Keeps versions of data sets. A tag is a {@link DatasetEntry} of its own that names the same
 * tables, so whatever keeps, copies or charges for the tables of a data set does so for a tag's.
 */
public record Tags(WorkingState workingState, DatasetManager datasets) {
  /** Keeps the data set as it is now. With a version, refuses unless that is the present one. */
  public void add(Caller caller, String name, String tag, IfMatch ifMatch, long wallMillis) {
    Catalogue state = workingState.state();
    DatasetEntry dataset = datasets.toChange(caller, name);
    DatasetName.checkSpelling(tag, "tag");
    ifMatch.check("data set " + name, dataset.version(), dataset.version());
    if (state.find(DatasetEntry.class, DatasetName.ofTag(name, tag)).isPresent()) {
      throw Refusal.badRequest(
          "data set %s already has the tag %s; choose another name, or first `accrete untag %1$s %2$s`"
              .formatted(name, tag));
    }
    datasets.unfound().checkAddition(name, List.of());
    datasets.budget().checkShare(dataset.owner());
    Staleness staleness = datasets.staleness();
    Map<String, String> stale = new TreeMap<>();
    dataset
        .relations()
        .forEach(each ->
            staleness.reason(name, each.name()).ifPresent(why -> stale.put(each.name(), why)));
    List<String> unreadable =
        stale.keySet().stream().filter(each -> staleness.contradicts(name, each)).toList();
    keep(dataset, tag, new Tagging(wallMillis, stale, unreadable));
    workingState.logAfterCommit(caller.analyst() + " tagged data set " + name + " as " + tag);
  }

  /**
   * Lets a version go. Queries that are reading it go on. Adding and removing a tag each give the
   * data set a new version, so a late copy of either finds that its own has passed.
   */
  public void remove(Caller caller, String name, String tag, IfMatch ifMatch) {
    DatasetEntry dataset = datasets.toChange(caller, name);
    DatasetEntry tagged = datasets.named(DatasetName.ofTag(name, tag));
    String target = "the tag " + tagged.name();
    ifMatch.require(target, new Versioned.Dataset(name).path());
    ifMatch.check(target, tagged.created(), dataset.version());
    datasets.rememberStaleness(tagged.name(), Optional.empty());
    workingState.remove(tagged);
    workingState.put(dataset.with(dataset.relations(), workingState.issueVersion()));
    workingState.logAfterCommit(caller.analyst() + " removed " + target);
  }

  void keep(DatasetEntry dataset, String tag, Tagging tagging) {
    long version = workingState.issueVersion();
    DatasetEntry tagged = dataset.tagged(tag, version, tagging);
    workingState.put(tagged);
    workingState.put(dataset.with(dataset.relations(), version));
  }
}
