package org.accrete.core.testing;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Runs a scenario on a copy of the product in which a test can throw from the start of methods. */
public final class MethodHook {
  private static volatile Consumer<String> listener = _ -> {};

  private MethodHook() {}

  /** Hooks the classes whose names match. The scenario needs a public constructor. */
  public static void run(
      Class<? extends Callable<?>> scenario, String hookedClasses, Object... arguments)
      throws Exception {
    ClassLoader usual = Thread.currentThread().getContextClassLoader();
    ClassLoader copy = new Loader(Pattern.compile(hookedClasses));
    Thread.currentThread().setContextClassLoader(copy);
    try {
      ((Callable<?>) copy.loadClass(scenario.getName()).getConstructors()[0].newInstance(arguments))
          .call();
    } finally {
      Thread.currentThread().setContextClassLoader(usual);
    }
  }

  /** For the scenario. The listener is given {@code CLASS.METHOD}, on the method's thread. */
  public static void onEntry(Consumer<String> next) {
    listener = next;
  }

  /** Whether this thread is inside a method whose {@code CLASS.METHOD} ends like this. */
  public static boolean isInside(String method) {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(at -> (at.getClassName() + "." + at.getMethodName()).endsWith(method)));
  }

  /** Called by the hooked methods. */
  public static void enter(String method) {
    listener.accept(method);
  }

  private static final class Loader extends ClassLoader {
    private final Pattern hooked;

    Loader(Pattern hooked) {
      super(MethodHook.class.getClassLoader());
      this.hooked = hooked;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      // Ratis finds our transport by its name, and remembers the class.
      if (!name.startsWith("org.accrete.") && !name.startsWith("org.apache.ratis.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
        if (in == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] bytes =
            hooked.matcher(name).matches() ? hook(name, in.readAllBytes()) : in.readAllBytes();
        return defineClass(
            name, bytes, 0, bytes.length, getParent().loadClass(name).getProtectionDomain());
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    private byte[] hook(String name, byte[] bytes) {
      ClassFile files =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofClassLoading(getParent())));
      return files.transformClass(
          files.parse(bytes),
          (type, member) -> {
            if (member instanceof MethodModel method) {
              type.transformMethod(method, announcing(name + "." + method.methodName()));
            } else {
              type.with(member);
            }
          });
    }

    private static MethodTransform announcing(String method) {
      return (builder, part) -> {
        if (part instanceof CodeModel code) {
          builder.withCode(body -> {
            body.ldc(method)
                .invokestatic(
                    ClassDesc.of(MethodHook.class.getName()),
                    "enter",
                    MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
            code.forEach(body);
          });
        } else {
          builder.with(part);
        }
      };
    }
  }
}
