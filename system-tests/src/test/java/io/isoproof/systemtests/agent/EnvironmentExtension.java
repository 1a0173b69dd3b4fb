package io.isoproof.systemtests.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Commands;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs each parameterized test with the parameters ({@link Environment}, {@link Path}) in a new JVM
 * inside that environment, because a running JVM cannot change its namespaces.
 */
public final class EnvironmentExtension implements InvocationInterceptor {
  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Exception {
    invocation.skip();
    runMethod(
        call.getTargetClass(),
        call.getExecutable().getName(),
        (Environment) call.getArguments().getFirst(),
        (Path) call.getArguments().getLast());
  }

  static void runMethod(
      Class<?> testClass, String methodName, Environment environment, Path directory)
      throws Exception {
    List<String> command =
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx128m",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-Disoproof.home=" + System.getProperty("isoproof.home"),
            "-Disoproof.agentKillRounds=" + AgentRecoveryTest.ROUND_COUNT,
            "-cp",
            System.getProperty("java.class.path"),
            EnvironmentExtension.class.getName(),
            testClass.getName(),
            methodName,
            environment.name(),
            directory.toString());
    ProcessBuilder builder =
        new ProcessBuilder(Commands.concatenate(environment.createCommandPrefix(), command))
            .redirectErrorStream(true);
    // Each JVM would announce this variable, also in a node's log.
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  public static void main(String[] arguments) throws ReflectiveOperationException {
    Class<?> testClass = Class.forName(arguments[0]);
    testClass
        .getDeclaredMethod(arguments[1], Environment.class, Path.class)
        .invoke(
            testClass.getDeclaredConstructor().newInstance(),
            Environment.valueOf(arguments[2]),
            Path.of(arguments[3]));
  }
}
