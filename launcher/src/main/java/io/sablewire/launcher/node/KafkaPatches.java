package io.sablewire.launcher.node;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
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
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.Predicate;
import kafka.server.FetcherStats;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.storage.internals.log.IndexEntry;

/**
 * Changes to the bundled Kafka for which it has no setting. Each must run before Kafka loads the
 * class, and fails if this Kafka version lacks the method.
 */
final class KafkaPatches {
  private static final String INDEX_CLASS_NAME =
      IndexEntry.class.getPackageName() + ".AbstractIndex";
  private static final ClassDesc INDEX_CLASS = ClassDesc.of(INDEX_CLASS_NAME);
  private static final String BUILDER_CLASS_NAME =
      Controller.class.getPackageName() + ".PartitionChangeBuilder";
  private static final ClassDesc BUILDER_CLASS = ClassDesc.of(BUILDER_CLASS_NAME);

  private KafkaPatches() {}

  /**
   * After a crash of all in-sync replicas, Kafka elects the last known leader whatever its disk
   * holds, even with {@code unclean.leader.election.enable=false}, and the others truncate their
   * logs to match. {@link PartitionRecovery} replaces that election, and {@link ElectionPermits}
   * makes its requests conditional.
   */
  static void restrictUncleanElections() throws IOException, IllegalAccessException {
    byte[] bytes = readClass(BUILDER_CLASS_NAME);
    CodeTransform dropBody = (_, _) -> {};
    bytes =
        transformMethod(
            bytes,
            "canElectLastKnownLeader",
            dropBody.andThen(CodeTransform.endHandler(code -> code.iconst_0().ireturn())));
    bytes = transformMethod(bytes, "build", new ReportChange());
    bytes = transformMethod(bytes, "electAnyLeader", new RestrictCandidates());
    MethodHandles.privateLookupIn(Controller.class, MethodHandles.lookup()).defineClass(bytes);
  }

  /**
   * A starting broker can briefly act as the leader that the metadata still names, and so open the
   * current epoch on an old disk. If it then followed with that epoch, the leader would not have it
   * truncate the uncommitted tail of an earlier one.
   */
  static void followWithLastRecordEpoch() throws IOException, IllegalAccessException {
    byte[] bytes = readClass(FetcherStats.class.getPackageName() + ".ReplicaFetcherThread");
    bytes = transformMethod(bytes, "latestEpoch", KafkaPatches::replaceEpochCall);
    MethodHandles.privateLookupIn(FetcherStats.class, MethodHandles.lookup()).defineClass(bytes);
  }

  private static void replaceEpochCall(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call && call.name().equalsString("latestEpoch")) {
      code.invokestatic(
          ClassDesc.of(FollowerEpochs.class.getName()),
          "findLastRecordEpoch",
          call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
    } else {
      code.with(element);
    }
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

  /**
   * A broker that regains a group partition during its load starts a second load. Kafka lets the
   * first one activate the second's incomplete state, whose dead members then never expire.
   */
  static void ignoreStaleCoordinatorLoads() throws IOException, IllegalAccessException {
    byte[] bytes =
        readClass(
            CoordinatorLoader.class.getPackageName() + ".CoordinatorRuntime$CoordinatorContext");
    bytes = transformMethod(bytes, "lambda$load$1", KafkaPatches::replaceOtherContextByNull);
    MethodHandles.privateLookupIn(CoordinatorLoader.class, MethodHandles.lookup())
        .defineClass(bytes);
  }

  /** The method's only cast is of the partition's current context. It ignores a missing one. */
  private static void replaceOtherContextByNull(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof TypeCheckInstruction) {
      Label end = code.newLabel();
      code.dup().aload(0).if_acmpeq(end).pop().aconst_null().labelBinding(end);
    }
  }

  /** Passes the result of every read of a log through {@link BatchHeaders#checkRead}. */
  static void checkBatchHeaders() throws IOException, IllegalAccessException {
    String packageName = IndexEntry.class.getPackageName();
    ClassDesc resultType = ClassDesc.of(packageName, "FetchDataInfo");
    MethodTypeDesc checkType =
        MethodTypeDesc.of(resultType, resultType, ClassDesc.of(packageName, "LocalLog"), CD_long);
    byte[] bytes =
        transformMethod(
            readClass(packageName + ".LocalLog"),
            "read",
            (code, element) -> {
              if (element instanceof ReturnInstruction) {
                code.aload(0)
                    .lload(1)
                    .invokestatic(
                        ClassDesc.of(BatchHeaders.class.getName()), "checkRead", checkType);
              }
              code.with(element);
            });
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

  /** Calls {@link ElectionPermits} with the value on the stack, and the builder's partition. */
  private static void callPermits(
      CodeBuilder code, String method, ClassDesc returnType, ClassDesc valueType) {
    ClassDesc uuidType = ClassDesc.of(Uuid.class.getName());
    code.aload(0).getfield(BUILDER_CLASS, "topicId", uuidType);
    code.aload(0).getfield(BUILDER_CLASS, "partitionId", CD_int);
    code.invokestatic(
        ClassDesc.of(ElectionPermits.class.getName()),
        method,
        MethodTypeDesc.of(returnType, valueType, uuidType, CD_int));
  }

  private static final class ReportChange implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.aload(0).getfield(BUILDER_CLASS, "election", BUILDER_CLASS.nested("Election"));
      callPermits(code, "observeChange", CD_void, CD_Enum);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  /** Wraps the one read of {@code isAcceptableLeader}, which is in the unclean branch. */
  private static final class RestrictCandidates implements CodeTransform {
    private int readCount;

    @Override
    public void atStart(CodeBuilder code) {
      readCount = 0;
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
      if (element instanceof FieldInstruction field
          && field.name().equalsString("isAcceptableLeader")) {
        readCount++;
        callPermits(code, "restrictCandidates", field.typeSymbol(), field.typeSymbol());
      }
    }

    @Override
    public void atEnd(CodeBuilder code) {
      checkState(readCount == 1, "electAnyLeader has readCount=%s of its predicate", readCount);
    }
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
