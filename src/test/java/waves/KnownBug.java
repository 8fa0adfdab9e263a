package waves;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a {@code @Test} that shows a bug in docs/known-issues.md, or what happens when an
 * assumption of docs/promises.md fails. It counts as skipped while an assertion fails in it, and
 * fails if it passes or ends in any other way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectFailure.class)
public @interface KnownBug {
  /** The bug's name. */
  String value();

  /** Text in the message of the assertion that the bug fails, so that no other will do. */
  String failsWith() default "";

  /** Turns the test's outcome round. */
  final class ExpectFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
      try {
        invocation.proceed();
      } catch (AssertionError failure) {
        if (String.valueOf(failure.getMessage()).contains(bug.failsWith())) {
          throw new TestAbortedException("known bug " + bug.value(), failure);
        }
        throw failure;
      }
      throw new AssertionError(bug.value() + " no longer shows; take it off the known issues");
    }
  }
}
