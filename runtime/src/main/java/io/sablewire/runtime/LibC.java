package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
public final class LibC {
  private LibC() {}

  /** Returns a handle for a function that returns an {@code int}. */
  public static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return createHandle(name, parameters);
  }

  /** As {@link #linkFunction}, with a first argument that receives the call state. */
  public static MethodHandle linkFunctionWithErrno(String name, MemoryLayout... parameters) {
    return createHandle(name, parameters, Linker.Option.captureCallState("errno"));
  }

  @SuppressWarnings("restricted")
  private static MethodHandle createHandle(
      String name, MemoryLayout[] parameters, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, parameters),
        options);
  }
}
