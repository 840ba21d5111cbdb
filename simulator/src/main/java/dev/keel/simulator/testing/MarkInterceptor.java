package dev.keel.simulator.testing;

import static org.junit.jupiter.api.Assertions.fail;

import dev.keel.protocol.Mark;
import dev.keel.simulator.ReachedMarks;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Carries out {@link Reaches}. */
public final class MarkInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    demandMarks(test, method.getExecutable(), context);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    demandMarks(test, method.getExecutable(), context.getParent().orElseThrow());
  }

  private static void demandMarks(Invocation<Void> test, Method method, ExtensionContext allCases)
      throws Throwable {
    Reaches reaches = method.getAnnotation(Reaches.class);
    var ofThisCase = new Demand(method, reaches.value());
    // JUnit closes what a store holds when its context ends, which is after the last case.
    Demand ofSomeCase =
        allCases
            .getStore(Namespace.create(MarkInterceptor.class))
            .getOrComputeIfAbsent(
                method, key -> new Demand(method, reaches.inSomeCase()), Demand.class);
    var reached = new ReachedMarks();
    try {
      test.proceed();
    } finally {
      ofSomeCase.strikeOff(reached);
    }
    ofThisCase.strikeOff(reached);
    ofThisCase.close();
  }

  /** Marks that must have been reached by the time that it is closed. */
  private static final class Demand implements AutoCloseable {
    private final Method test;
    private final Set<Mark> unreached;

    Demand(Method test, Mark[] marks) {
      this.test = test;
      this.unreached = new ConcurrentSkipListSet<>(List.of(marks));
    }

    void strikeOff(ReachedMarks reached) {
      unreached.removeIf(reached::contains);
    }

    @Override
    public void close() {
      if (!unreached.isEmpty()) {
        fail(test.getName() + " never reached " + unreached + ", so it did not test its case.");
      }
    }
  }
}
