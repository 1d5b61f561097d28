package io.sablewire.cli.launch;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import kafka.server.ReplicaManager;
import org.apache.kafka.storage.internals.log.IndexEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Prototype: answers the followers' waiting fetches while the leader flushes. Copy it beside
 * KafkaBroker, and call {@link #installHooks} before Kafka starts.
 */
public final class KafkaOverlap {
  private static final ClassDesc OWN_CLASS = ClassDesc.of(KafkaOverlap.class.getName());
  private static final MethodTypeDesc HOOK_TYPE =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);
  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

  private static volatile ReplicaManager manager;

  public static void setManager(Object replicaManager) {
    manager = (ReplicaManager) replicaManager;
  }

  public static void completeFetches(Object log) {
    if (manager != null) {
      var partitions = CollectionConverters.asScala(List.of(((UnifiedLog) log).topicPartition()));
      EXECUTOR.execute(() -> manager.completeDelayedFetchRequests(partitions));
    }
  }

  static void installHooks() throws IOException, IllegalAccessException {
    transformClass(IndexEntry.class, "UnifiedLog", "append", (code, element) -> {
      if (element instanceof InvokeInstruction call && call.name().equalsString("flush")) {
        code.aload(0).invokestatic(OWN_CLASS, "completeFetches", HOOK_TYPE);
      }
      code.with(element);
    });
    transformClass(kafka.server.Server.class, "ReplicaManager", "<init>", (code, element) -> {
      if (element instanceof ReturnInstruction) {
        code.aload(0).invokestatic(OWN_CLASS, "setManager", HOOK_TYPE);
      }
      code.with(element);
    });
  }

  private static void transformClass(
      Class<?> packageMember, String className, String methodName, CodeTransform transform)
      throws IOException, IllegalAccessException {
    String path = packageMember.getPackageName().replace('.', '/') + "/" + className + ".class";
    byte[] bytes = ClassFile.of().transformClass(
        ClassFile.of().parse(Resources.toByteArray(Resources.getResource(path))),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(methodName), transform));
    MethodHandles.privateLookupIn(packageMember, MethodHandles.lookup()).defineClass(bytes);
  }
}
