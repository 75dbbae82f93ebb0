package org.accrete.verification.simulator.flaws;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Set;

/**
 * Loads the flawed modules again, and all that depend on them. The others are those of the sound
 * build, which the JVM has compiled already.
 */
final class FlawedLoader extends URLClassLoader {
  private static final String PRODUCT = "org.accrete.";

  /** {@code ArchitectureTest} checks that these depend on core alone. */
  private static final List<String> LOW_MODULES = List.of("core", "compiler", "runtime", "storage");

  private final Set<String> flawedModules;

  FlawedLoader(List<URL> path, Set<String> flawedModules) {
    super(path.toArray(URL[]::new), ClassLoader.getSystemClassLoader());
    this.flawedModules = flawedModules;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (isShared(name)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }

  private boolean isShared(String name) {
    if (!name.startsWith(PRODUCT)) {
      return true;
    }
    String module = name.split("\\.", -1)[2];
    return LOW_MODULES.contains(module)
        && !flawedModules.contains(module)
        && !flawedModules.contains("core");
  }
}
