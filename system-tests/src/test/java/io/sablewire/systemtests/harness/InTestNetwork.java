package io.sablewire.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import io.sablewire.launcher.node.TestNetwork;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.slf4j.LoggerFactory;

/**
 * Runs each test method in a new JVM within a {@link TestNetwork}, where {@link TestPartitions}
 * works. The method takes no parameters and starts its own cluster; no lifecycle method runs there.
 */
public final class InTestNetwork implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Exception {
    invocation.skip();
    CommandResult trial = CommandResult.runProgram(TestNetwork.createCommand("run", "true"), "");
    assumeTrue(trial.exitCode() == 0, "Cannot create a network namespace: " + trial);
    List<String> java =
        Installation.createJavaCommand(
            List.of("-Dsablewire.home=" + Installation.getHome()), InTestNetwork.class.getName());
    List<String> test = List.of(call.getTargetClass().getName(), call.getExecutable().getName());
    CommandResult result =
        CommandResult.runProgram(
            Commands.concatenate(TestNetwork.createCommand("run"), java, test), "");
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  /** Takes the names of the test's class and method. */
  public static void main(String[] arguments) {
    try {
      Constructor<?> constructor = Class.forName(arguments[0]).getDeclaredConstructor();
      Method method = constructor.getDeclaringClass().getDeclaredMethod(arguments[1]);
      constructor.setAccessible(true);
      method.setAccessible(true);
      method.invoke(constructor.newInstance());
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(InTestNetwork.class).error("The test failed", e);
      System.exit(1);
    }
    System.exit(0);
  }
}
