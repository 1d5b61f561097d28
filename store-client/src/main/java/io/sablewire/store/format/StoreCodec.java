package io.sablewire.store.format;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Serials;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.Build;
import io.sablewire.store.proto.LogFormat.BuildFailure;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.LogFormat.State;
import io.sablewire.store.proto.LogFormat.Write;

/** Converts between the core store types and their protobuf messages. */
public final class StoreCodec {
  /** Release 9b5ac332 set it in the key format version while a zone was retained. */
  private static final int RETENTION_FLAG = 0x10000;

  private StoreCodec() {}

  public static ByteString encodeBytes(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  public static Bytes decodeBytes(ByteString bytes) {
    return Bytes.wrap(bytes.toByteArray());
  }

  public static ByteString encodeDomain(DnsName domain) {
    return encodeBytes(domain.key().bytes());
  }

  public static DnsName decodeDomain(ByteString domain) {
    return new DnsName(new NameKey(decodeBytes(domain)));
  }

  /** Encodes {@code batch} without a build time. */
  public static byte[] encodeRecord(EdgeBatch batch) {
    return encodeRecord(batch, 0);
  }

  /** Returns an encoded {@link LogRecord} that holds only {@code batch}. */
  public static byte[] encodeRecord(EdgeBatch batch, long builtAtMillis) {
    checkBatch(batch);
    Batch.Builder message =
        Batch.newBuilder()
            .setParentBatchId(batch.parentBatchId())
            .setBuiltAtMillis(builtAtMillis)
            .setState(encodeState(batch.state()));
    batch.mutations().forEach(mutation -> message.addWrites(encodeMutation(mutation)));
    batch.builds().forEach(build -> message.addBuilds(encodeBuild(build)));
    return LogRecord.newBuilder().addBatches(message).build().toByteArray();
  }

  /**
   * Decodes and validates a batch.
   *
   * @throws FormatException if no replica may apply it
   */
  public static EdgeBatch decodeBatch(Batch message) {
    EdgeBatch batch =
        new EdgeBatch(
            message.getParentBatchId(),
            decodeState(message.getState()),
            Lists.transform(message.getWritesList(), StoreCodec::decodeMutation),
            Lists.transform(message.getBuildsList(), StoreCodec::decodeBuild));
    checkBatch(batch);
    return batch;
  }

  private static void checkBatch(EdgeBatch batch) {
    String violation = batch.findViolation();
    if (violation != null) {
      throw new FormatException(violation);
    }
  }

  private static Write encodeMutation(Mutation mutation) {
    Write.Builder write = Write.newBuilder();
    switch (mutation) {
      case Mutation.Put put ->
          write.setKey(encodeBytes(put.key())).setPutValue(encodeBytes(put.value()));
      case Mutation.Delete delete -> write.setKey(encodeBytes(delete.key()));
      case Mutation.DeleteRange(KeyRange range) ->
          write.setKey(encodeBytes(range.from())).setDeleteRangeEnd(encodeBytes(range.to()));
    }
    return write.build();
  }

  private static Mutation decodeMutation(Write write) {
    Bytes key = decodeBytes(write.getKey());
    return switch (write.getOperationCase()) {
      case PUT_VALUE -> new Mutation.Put(key, decodeBytes(write.getPutValue()));
      case DELETE_RANGE_END ->
          new Mutation.DeleteRange(new KeyRange(key, decodeBytes(write.getDeleteRangeEnd())));
      case OPERATION_NOT_SET -> new Mutation.Delete(key);
    };
  }

  public static State encodeState(DomainState state) {
    State.Builder message =
        State.newBuilder()
            .setDomain(encodeDomain(state.domain()))
            .setVersion(state.version().number())
            .setHistoryToken(state.version().historyToken())
            .setBatchId(state.batchId())
            .setSequence(state.sequence())
            .setKeyFormatVersion(state.keyFormatVersion())
            .addAllBuiltZoneIds(state.builtZoneIds());
    if (state.serial() != Serials.wrapNumber(state.version().number())) {
      message.setSerial((int) state.serial());
    }
    PendingActivation activation = state.activation();
    if (activation != null) {
      message
          .setWithheldZoneId(activation.zoneId())
          .setActivationVersion(activation.version())
          .setFirstUnservedVersion(activation.firstUnservedVersion())
          .setRetainedZoneId(activation.retainedZoneId())
          .setIsPreviousOwnerKnown(activation.isPreviousOwnerKnown());
    }
    state.zones().forEach(zone -> message.addZones(ZoneStateCodec.encodeZone(zone)));
    if (state.failure() != null) {
      message.setFailure(
          BuildFailure.newBuilder()
              .setReason(state.failure().reason())
              .setIsFork(state.failure().isFork()));
    }
    return message.build();
  }

  public static DomainState decodeState(State state) {
    return new DomainState(
        decodeDomain(state.getDomain()),
        new DomainVersion(state.getVersion(), state.getHistoryToken()),
        state.getBatchId(),
        state.getSequence(),
        state.getKeyFormatVersion() & ~RETENTION_FLAG,
        state.getBuiltZoneIdsList(),
        ZoneStateCodec.decodeZones(state),
        state.getWithheldZoneId() == 0
            ? null
            : new PendingActivation(
                state.getWithheldZoneId(),
                state.getActivationVersion(),
                state.getFirstUnservedVersion(),
                state.getRetainedZoneId(),
                state.getIsPreviousOwnerKnown()),
        state.hasFailure()
            ? new Failure(state.getFailure().getReason(), state.getFailure().getIsFork())
            : null,
        decodeSerial(state));
  }

  public static long decodeSerial(State state) {
    return Serials.wrapNumber(state.hasSerial() ? state.getSerial() : state.getVersion());
  }

  public static Build.Builder encodeBuild(BuildRecord build) {
    return Build.newBuilder()
        .setZoneId(build.zoneId())
        .setSequence(build.sequence())
        .setScope(Build.Scope.valueOf(build.scope().name()))
        .setReason(build.reason())
        .setFromVersion(build.fromVersion())
        .setToVersion(build.toVersion())
        .setEventCount(build.eventCount())
        .setRowsRead(build.rowsRead())
        .setKeysWritten(build.keysWritten());
  }

  public static BuildRecord decodeBuild(Build build) {
    if (build.getScope() == Build.Scope.UNRECOGNIZED) {
      throw new FormatException("Build record has an unknown scope=" + build.getScopeValue());
    }
    return new BuildRecord(
        build.getZoneId(),
        build.getSequence(),
        ScopeKind.valueOf(build.getScope().name()),
        build.getReason(),
        build.getFromVersion(),
        build.getToVersion(),
        build.getEventCount(),
        build.getRowsRead(),
        build.getKeysWritten());
  }
}
