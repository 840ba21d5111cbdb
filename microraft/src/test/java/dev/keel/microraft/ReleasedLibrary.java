package dev.keel.microraft;

import dev.keel.microraft.fuzz.Fuzzer;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongFunction;

/** A second copy of the fuzzer's classes, linked to the released jar and not to the patched one. */
final class ReleasedLibrary extends URLClassLoader {
  ReleasedLibrary() throws MalformedURLException {
    super(
        new URL[] {
          Path.of(System.getProperty("microraft.released")).toUri().toURL(),
          Fuzzer.class.getProtectionDomain().getCodeSource().getLocation()
        },
        new AllElse());
    // It would swallow a failed assertion halfway through a task, which users never see.
    setPackageAssertionStatus("io.microraft", false);
  }

  @SuppressWarnings("unchecked") // It is the same class, from another loader.
  LongFunction<Optional<Finding>> fuzzer() throws ReflectiveOperationException {
    return (LongFunction<Optional<Finding>>)
        loadClass(Fuzzer.class.getName()).getConstructor().newInstance();
  }

  private static final class AllElse extends ClassLoader {
    AllElse() {
      super(ReleasedLibrary.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (name.startsWith("io.microraft.") || name.startsWith(Fuzzer.class.getPackageName())) {
        throw new ClassNotFoundException(name);
      }
      return super.loadClass(name, resolve);
    }
  }
}
