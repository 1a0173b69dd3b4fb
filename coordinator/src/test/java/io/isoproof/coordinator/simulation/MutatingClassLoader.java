package io.isoproof.coordinator.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;

/** Loads a private copy of the project's classes, in which one method only returns a constant. */
final class MutatingClassLoader extends ClassLoader {
  private final String className;
  private final String methodName;
  private final boolean result;

  /** {@code result} is ignored for a void method. */
  MutatingClassLoader(String className, String methodName, boolean result) {
    super(MutatingClassLoader.class.getClassLoader());
    this.className = className;
    this.methodName = methodName;
    this.result = result;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.isoproof.")) {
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
          name.equals(className) ? mutateClass(input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] mutateClass(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    if (model.methods().stream().noneMatch(this::isTarget)) {
      throw new IllegalArgumentException(className + " has no method " + methodName);
    }
    return ClassFile.of()
        .transformClass(
            model,
            (builder, element) -> {
              if (element instanceof MethodModel method && isTarget(method)) {
                builder.withMethodBody(
                    method.methodName(),
                    method.methodType(),
                    method.flags().flagsMask(),
                    code -> writeBody(method, code));
              } else {
                builder.with(element);
              }
            });
  }

  private boolean isTarget(MethodModel method) {
    return method.methodName().equalsString(methodName);
  }

  private void writeBody(MethodModel method, CodeBuilder code) {
    if (method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void)) {
      code.return_();
    } else {
      code.loadConstant(result ? 1 : 0).ireturn();
    }
  }
}
