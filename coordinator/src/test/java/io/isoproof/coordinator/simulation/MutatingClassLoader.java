package io.isoproof.coordinator.simulation;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Loads a private copy of the project's classes, with a {@link MutationSwitch} at each conditional
 * jump, at each result of a boolean method, and at the start of each void method. Thread-safe.
 */
final class MutatingClassLoader extends ClassLoader {
  private static final ClassDesc SWITCH = ClassDesc.of(MutationSwitch.class.getName());

  /** A conditional jump, or else a whole method. */
  record Site(String className, String methodName, int line, boolean isBranch) {}

  /** {@code violation} is empty if the schedule kept every invariant. */
  record ScheduleResult(String violation, BitSet infectedMutants) {}

  /** Returns the violation that a seed finds, or an empty string. It runs in the private copy. */
  public static final class ViolationFinder implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      try (RandomSchedule schedule = new RandomSchedule(seed)) {
        schedule.runSchedule();
        return "";
      } catch (AssertionError | RuntimeException | StackOverflowError e) {
        return e.toString();
      }
    }
  }

  /** The sites of the classes that are loaded so far. */
  final List<Site> sites = new CopyOnWriteArrayList<>();

  private final Predicate<String> isMutated;
  private final LongFunction<String> finder;

  MutatingClassLoader(Predicate<String> isMutated) throws ReflectiveOperationException {
    this(isMutated, ViolationFinder.class);
  }

  /** Runs the schedules of {@code finderClass}, which works as {@link ViolationFinder} does. */
  @SuppressWarnings("unchecked") // It is this loader's copy of finderClass.
  MutatingClassLoader(
      Predicate<String> isMutated, Class<? extends LongFunction<String>> finderClass)
      throws ReflectiveOperationException {
    super(MutatingClassLoader.class.getClassLoader());
    this.isMutated = isMutated;
    finder = (LongFunction<String>) loadClass(finderClass.getName()).getConstructor().newInstance();
  }

  ScheduleResult runSchedule(long seed, int mutant) {
    MutationSwitch mutationSwitch = new MutationSwitch(mutant);
    MutationSwitch.CURRENT.set(mutationSwitch);
    try {
      return new ScheduleResult(finder.apply(seed), mutationSwitch.infectedMutants);
    } finally {
      MutationSwitch.CURRENT.remove();
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.isoproof.") || name.equals(MutationSwitch.class.getName())) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          isMutated.test(name) ? instrumentClass(name, input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] instrumentClass(String className, byte[] bytes) {
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            (builder, element) -> {
              if (element instanceof MethodModel method
                  && !method.methodName().stringValue().startsWith("<")) {
                builder.transformMethod(
                    method, MethodTransform.transformingCode(new Instrumenter(className, method)));
              } else {
                builder.with(element);
              }
            });
  }

  private final class Instrumenter implements CodeTransform {
    private final String className;
    private final MethodModel method;
    private int line;
    private int resultSite = -1;

    Instrumenter(String className, MethodModel method) {
      this.className = className;
      this.method = method;
    }

    @Override
    public void atStart(CodeBuilder code) {
      line =
          method
              .code()
              .orElseThrow()
              .elementStream()
              .filter(LineNumber.class::isInstance)
              .mapToInt(element -> ((LineNumber) element).line())
              .findFirst()
              .orElse(0);
      ClassDesc returnType = method.methodTypeSymbol().returnType();
      if (returnType.equals(CD_void)) {
        code.iconst_1();
        callSwitch(code, addSite(false)).ifThen(Opcode.IFEQ, CodeBuilder::return_);
      } else if (returnType.equals(CD_boolean)) {
        resultSite = addSite(false);
      }
    }

    private static CodeBuilder callSwitch(CodeBuilder code, int site) {
      return code.loadConstant(site)
          .invokestatic(SWITCH, "decideValue", MethodTypeDesc.of(CD_boolean, CD_boolean, CD_int));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof LineNumber number) {
        line = number.line();
      }
      if (element instanceof ReturnInstruction && resultSite >= 0) {
        callSwitch(code, resultSite);
      }
      if (!(element instanceof BranchInstruction branch) || branch.opcode() == Opcode.GOTO) {
        code.with(element);
        return;
      }
      Label jumps = code.newLabel();
      Label decides = code.newLabel();
      code.branch(branch.opcode(), jumps).iconst_0().goto_(decides);
      code.labelBinding(jumps).iconst_1().labelBinding(decides);
      callSwitch(code, addSite(true)).ifne(branch.target());
    }

    /** Classes are loaded one at a time, so the index is that of the new site. */
    private int addSite(boolean isBranch) {
      sites.add(new Site(className, method.methodName().stringValue(), line, isBranch));
      return sites.size() - 1;
    }
  }
}
