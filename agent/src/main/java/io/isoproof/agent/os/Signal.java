package io.isoproof.agent.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.stream.Stream;

/** Signals, with their numbers on x86-64 and AArch64 Linux. */
public enum Signal {
  /** Is not delivered. */
  NULL(0),
  HUP(1),
  INT(2),
  QUIT(3),
  KILL(9),
  USR1(10),
  USR2(12),
  TERM(15),
  CONT(18),
  STOP(19);

  private static final MethodHandle KILL_FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  public static Optional<Signal> findByNumber(long number) {
    return Stream.of(values()).filter(signal -> signal.number == number).findFirst();
  }

  public int getNumber() {
    return number;
  }

  /** Returns the code that a shell reports for a process that this signal has ended. */
  public int getExitCode() {
    return 128 + number;
  }

  /** Calls kill(2) for one process. Callers confirm the effect in the process table. */
  public void sendTo(long pid) {
    if (pid <= 1) {
      throw new IllegalArgumentException("pid must be greater than 1, but is " + pid);
    }
    try {
      var _ = (int) KILL_FUNCTION.invokeExact(Math.toIntExact(pid), number);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call kill(" + pid + ", " + number + ")", e);
    }
  }
}
