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
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.apache.kafka.storage.internals.log.IndexEntry;

/**
 * The main class of a broker: Kafka, with the flush of a segment's indexes deferred to its end.
 *
 * <p>With {@code flush.messages=1}, Kafka follows the fsync of each append with four more for the
 * indexes of the active segment, although it rebuilds those after every unclean shutdown. It has no
 * setting for this. Records are flushed as before (journal/edge-log.md).
 */
public final class KafkaBroker {
  private static final String INDEX_CLASS_NAME =
      IndexEntry.class.getPackageName() + ".AbstractIndex";
  private static final ClassDesc INDEX_CLASS = ClassDesc.of(INDEX_CLASS_NAME);

  private KafkaBroker() {}

  /**
   * Takes the properties file and the directory of the topics. If the broker has peers, the
   * cluster's directory and the node's name follow.
   */
  public static void main(String[] arguments)
      throws IOException, IllegalAccessException, InterruptedException {
    deferIndexFlushes();
    Thread.ofPlatform()
        .name("segment-truncator")
        .daemon()
        .start(new SegmentTruncator(Path.of(arguments[1]), Duration.ofSeconds(5)));
    if (arguments.length > 2) {
      ClusterLayout layout = ClusterLayout.read(Path.of(arguments[2]));
      NodeContext context =
          new NodeContext(layout, layout.findNode(arguments[3]), Path.of(arguments[2]));
      new EmptyBrokerGuard(context).waitForOtherLeaders();
      if (layout.hasSeveralHosts()) {
        new SlowDiskMonitor(context).startThreads();
        new QuorumMonitor(context.node().findPort("client")).startThread();
      }
    }
    kafka.Kafka.main(new String[] {arguments[0]});
  }

  /** Must run before Kafka loads its index class. */
  static void deferIndexFlushes() throws IOException, IllegalAccessException {
    byte[] bytes =
        Resources.toByteArray(Resources.getResource(INDEX_CLASS_NAME.replace('.', '/') + ".class"));
    bytes = transformMethod(bytes, "flush", new ReturnUnlessTrimmed());
    bytes = transformMethod(bytes, "trimToValidSize", KafkaBroker::flushBeforeReturn);
    MethodHandles.privateLookupIn(IndexEntry.class, MethodHandles.lookup()).defineClass(bytes);
  }

  private static byte[] transformMethod(byte[] classBytes, String name, CodeTransform transform) {
    ClassModel original = ClassFile.of().parse(classBytes);
    Predicate<MethodModel> hasName = method -> method.methodName().equalsString(name);
    checkState(
        original.methods().stream().filter(hasName).count() == 1,
        "class=%s of this Kafka version does not have exactly one method=%s",
        INDEX_CLASS_NAME,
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
