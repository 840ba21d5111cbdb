package dev.keel.simulator.testing;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.lang.reflect.Method;
import java.util.Arrays;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Carries out {@link ExpectedToFail}. */
public final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    expectFailure(test, method.getExecutable().getAnnotation(ExpectedToFail.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    ExpectedToFail mark = method.getExecutable().getAnnotation(ExpectedToFail.class);
    // JUnit shows a case's number only in its id.
    if (mark.cases().length == 0
        || Arrays.stream(mark.cases())
            .anyMatch(number -> context.getUniqueId().endsWith(":#" + number + "]"))) {
      expectFailure(test, mark);
    } else {
      test.proceed();
    }
  }

  private static void expectFailure(Invocation<Void> test, ExpectedToFail mark) throws Throwable {
    try {
      test.proceed();
    } catch (Exception | AssertionError failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.toString().contains(mark.with())) {
          abort("Bug " + mark.bug() + " is open: " + mark.with());
        }
      }
      throw failure;
    }
    fail("Bug " + mark.bug() + " no longer shows. If it is fixed, remove @ExpectedToFail.");
  }
}
