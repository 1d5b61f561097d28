package io.sablewire.core;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that shows one of the README's known issues. It runs and must throw an
 * {@link AssertionError}: a pass or any other exception fails the build. Write it before any other
 * extension of the method.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Interceptor.class)
public @interface KnownBug {
  /** The id in the name of the bug's journal file. */
  String value();

  /** Inverts the result of the test method. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      expectFailure(call.getExecutable().getAnnotation(KnownBug.class).value(), invocation);
    }

    static void expectFailure(String id, Invocation<Void> invocation) throws Throwable {
      try {
        invocation.proceed();
      } catch (AssertionError e) {
        System.out.printf("Known bug=%s failed as expected: %.300s%n", id, e.getMessage());
        return;
      }
      throw new AssertionError(
          "The test of known bug=%s passed: remove @KnownBug and the README's entry".formatted(id));
    }
  }
}
