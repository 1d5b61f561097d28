package io.sablewire.runtime;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.invoke.MethodHandles;
import java.util.function.Predicate;

/** Patches classes of Kafka's client library. */
final class KafkaClasses {
  private KafkaClasses() {}

  /**
   * Defines the class {@code simpleName} of the package of {@code packageMember}, with {@code
   * transform} applied to its methods. It fails if that class is already loaded.
   */
  static void patchClass(Class<?> packageMember, String simpleName, CodeTransform transform)
      throws IOException, IllegalAccessException {
    patchMethods(packageMember, simpleName, _ -> true, transform);
  }

  /** Like {@link #patchClass}, for the methods that match {@code filter}. */
  static void patchMethods(
      Class<?> packageMember,
      String simpleName,
      Predicate<MethodModel> filter,
      CodeTransform transform)
      throws IOException, IllegalAccessException {
    String resource =
        "%s/%s.class".formatted(packageMember.getPackageName().replace('.', '/'), simpleName);
    ClassModel original =
        ClassFile.of().parse(Resources.toByteArray(Resources.getResource(resource)));
    byte[] patched =
        ClassFile.of()
            .transformClass(original, ClassTransform.transformingMethodBodies(filter, transform));
    MethodHandles.privateLookupIn(packageMember, MethodHandles.lookup()).defineClass(patched);
  }
}
