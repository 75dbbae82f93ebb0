package org.accrete.control.leader;

import java.util.function.Supplier;
import org.accrete.control.api.IfMatch;
import org.accrete.control.api.Versioned;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.SettingVersion;

/** The versions of the limits and of each node's drain. One that was never set has version 0. */
record SettingVersions(WorkingState workingState) {
  long of(Versioned setting) {
    return workingState
        .state()
        .find(SettingVersion.class, setting.path())
        .map(SettingVersion::version)
        .orElse(0L);
  }

  /** Makes the change if it was decided on the present version, and then gives out another. */
  <T> T change(Versioned setting, IfMatch ifMatch, Supplier<T> change) {
    ifMatch.require(setting.description(), setting.path());
    ifMatch.check(setting.description(), of(setting), of(setting));
    T outcome = change.get();
    workingState.put(new SettingVersion(setting.path(), workingState.issueVersion()));
    return outcome;
  }
}
