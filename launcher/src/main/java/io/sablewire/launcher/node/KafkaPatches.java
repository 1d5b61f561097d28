package io.sablewire.launcher.node;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.Predicate;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.storage.internals.log.IndexEntry;

/**
 * Changes to the bundled Kafka for which it has no setting. Each must run before Kafka loads the
 * class, and fails if this Kafka version lacks the method.
 */
final class KafkaPatches {
  private static final String INDEX_CLASS_NAME =
      IndexEntry.class.getPackageName() + ".AbstractIndex";
  private static final ClassDesc INDEX_CLASS = ClassDesc.of(INDEX_CLASS_NAME);

  private KafkaPatches() {}

  /**
   * After a crash of all in-sync replicas, Kafka elects the last known leader whatever its disk
   * holds, even with {@code unclean.leader.election.enable=false}, and the others truncate their
   * logs to match. {@link PartitionRecovery} replaces that election.
   */
  static void disableLastKnownLeaderElection() throws IOException, IllegalAccessException {
    byte[] bytes = readClass(Controller.class.getPackageName() + ".PartitionChangeBuilder");
    CodeTransform dropBody = (_, _) -> {};
    bytes =
        transformMethod(
            bytes,
            "canElectLastKnownLeader",
            dropBody.andThen(CodeTransform.endHandler(code -> code.iconst_0().ireturn())));
    MethodHandles.privateLookupIn(Controller.class, MethodHandles.lookup()).defineClass(bytes);
  }

  /**
   * With {@code flush.messages=1}, Kafka follows the fsync of each append with four more for the
   * indexes of the active segment, although it rebuilds those after every unclean shutdown. This
   * defers them to the segment's end. Records are flushed as before (journal/edge-log.md).
   */
  static void deferIndexFlushes() throws IOException, IllegalAccessException {
    byte[] bytes = readClass(INDEX_CLASS_NAME);
    bytes = transformMethod(bytes, "flush", new ReturnUnlessTrimmed());
    bytes = transformMethod(bytes, "trimToValidSize", KafkaPatches::flushBeforeReturn);
    MethodHandles.privateLookupIn(IndexEntry.class, MethodHandles.lookup()).defineClass(bytes);
  }

  private static byte[] readClass(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource(name.replace('.', '/') + ".class"));
  }

  private static byte[] transformMethod(byte[] classBytes, String name, CodeTransform transform) {
    ClassModel original = ClassFile.of().parse(classBytes);
    Predicate<MethodModel> hasName = method -> method.methodName().equalsString(name);
    checkState(
        original.methods().stream().filter(hasName).count() == 1,
        "class=%s of this Kafka version does not have exactly one method=%s",
        original.thisClass().asInternalName(),
        name);
    return ClassFile.of()
        .transformClass(original, ClassTransform.transformingMethodBodies(hasName, transform));
  }

  /** Kafka trims an index when its segment is rolled, recovered, compacted or closed. */
  private static void flushBeforeReturn(CodeBuilder code, CodeElement element) {
    if (element instanceof ReturnInstruction) {
      code.aload(0).invokevirtual(INDEX_CLASS, "flush", MTD_void);
    }
    code.with(element);
  }

  /** Inserts {@code if (entries < maxEntries) return;}. A trimmed index has no free entries. */
  private static final class ReturnUnlessTrimmed implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      Label body = code.newLabel();
      code.aload(0).getfield(INDEX_CLASS, "entries", CD_int);
      code.aload(0).getfield(INDEX_CLASS, "maxEntries", CD_int);
      code.if_icmpge(body).return_().labelBinding(body);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }
}
