package io.sablewire.runtime;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Multiplies those of Kafka's timeouts that include a wait for a broker's disk by a factor, which
 * {@link BrokerDisks} sets. Kafka reads them from its configuration only once.
 */
public final class KafkaTimeouts {
  /**
   * The reads of the field or getter {@code timeoutName} in the methods that match {@code
   * methodPattern}. {@code neighborName} is any other class in the package.
   */
  private record Read(
      String className, String neighborName, String methodPattern, String timeoutName) {}

  private static final String KAFKA = "org.apache.kafka.";

  private static final List<Read> CLIENT_READS =
      List.of(
          new Read(KAFKA + "clients.InFlightRequests", "KafkaClient", ".*", "requestTimeoutMs"),
          new Read(
              KAFKA + "clients.producer.internals.Sender",
              "BufferPool",
              "sendProduceRequests",
              "requestTimeoutMs"));

  private static final List<Read> BROKER_READS =
      List.of(
          new Read(KAFKA + "raft.FollowerState", "Batch", "reset.*", "fetchTimeoutMs"),
          new Read(KAFKA + "raft.LeaderState", "Batch", ".*", "checkQuorumTimeoutMs"),
          new Read(KAFKA + "raft.QuorumState", "Batch", "random.*", "electionTimeoutMs"),
          new Read(KAFKA + "raft.RequestManager", "Batch", "lambda.*", "requestTimeoutMs"),
          new Read(
              KAFKA + "controller.BrokerHeartbeatTracker",
              "Controller",
              "isExpired",
              "sessionTimeoutNs"),
          new Read(
              "kafka.cluster.Partition",
              "DelayedOperations",
              "replicaLagTimeMaxMs",
              "replicaLagTimeMaxMs"),
          new Read(
              KAFKA + "coordinator.common.runtime.CoordinatorRuntime",
              "CoordinatorLoader",
              "scheduleWriteOperation",
              "writeTimeout"),
          new Read(
              KAFKA + "coordinator.group.GroupMetadataManager",
              "Group",
              "rescheduleClassicGroupMemberHeartbeat",
              "sessionTimeoutMs"));

  private static volatile int factor = 1;

  private KafkaTimeouts() {}

  /** Fails if Kafka has loaded one of the classes, or if this Kafka version lacks a timeout. */
  public static void patchClients() throws IOException, ReflectiveOperationException {
    for (Read read : CLIENT_READS) {
      patchRead(read);
    }
  }

  /** Like {@link #patchClients}, which it includes. */
  public static void patchBroker() throws IOException, ReflectiveOperationException {
    patchClients();
    for (Read read : BROKER_READS) {
      patchRead(read);
    }
  }

  /** Returns 1 unless most brokers have slow disks. */
  public static int getFactor() {
    return factor;
  }

  static void setFactor(int newFactor) {
    factor = newFactor;
  }

  public static int scaleTimeout(int timeout) {
    return Math.clamp((long) timeout * factor, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  public static long scaleTimeout(long timeout) {
    return Math.min(timeout, Long.MAX_VALUE / BrokerDisks.MAX_FACTOR) * factor;
  }

  public static Duration scaleTimeout(Duration timeout) {
    return timeout.multipliedBy(factor);
  }

  private static void patchRead(Read read) throws IOException, ReflectiveOperationException {
    String prefix = read.className().substring(0, read.className().lastIndexOf('.') + 1);
    AtomicBoolean isFound = new AtomicBoolean();
    KafkaClasses.patchMethods(
        Class.forName(prefix + read.neighborName(), false, KafkaTimeouts.class.getClassLoader()),
        read.className().substring(prefix.length()),
        method -> method.methodName().stringValue().matches(read.methodPattern()),
        (code, element) -> {
          code.with(element);
          ClassDesc type = findReadType(element, read.timeoutName());
          if (type != null) {
            isFound.set(true);
            code.invokestatic(
                ClassDesc.of(KafkaTimeouts.class.getName()),
                "scaleTimeout",
                MethodTypeDesc.of(type, type));
          }
        });
    checkState(isFound.get(), "This Kafka version lacks %s", read);
  }

  private static @Nullable ClassDesc findReadType(CodeElement element, String name) {
    return switch (element) {
      case FieldInstruction field
          when field.opcode() == Opcode.GETFIELD && field.name().equalsString(name) ->
          field.typeSymbol();
      case InvokeInstruction call when call.name().equalsString(name) ->
          call.typeSymbol().returnType();
      default -> null;
    };
  }
}
