package io.sablewire.edge.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import org.rocksdb.RocksDBException;

/** A failed operation on a node's local storage. */
public final class ReplicaException extends RuntimeException {
  /** What the node must do about the failure. */
  public enum Kind {
    /** The data is wrong: discard it and bootstrap. */
    CORRUPTION,
    /** RocksDB resumes by itself once there is space. */
    DISK_FULL,
    /** The node keeps answering, and cannot advance until it is upgraded. */
    UNSUPPORTED_FORMAT,
    /** Reopen the replica. */
    OTHER
  }

  private final Kind kind;

  public ReplicaException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public ReplicaException(String operation, Exception cause) {
    super("Cannot %s: %s".formatted(operation, cause.getMessage()), cause);
    kind = classifyCause(cause);
  }

  private static Kind classifyCause(Exception cause) {
    if (cause instanceof InvalidProtocolBufferException) {
      return Kind.CORRUPTION;
    }
    if (!(cause instanceof RocksDBException error) || error.getStatus() == null) {
      return Kind.OTHER;
    }
    org.rocksdb.Status status = error.getStatus();
    if (status.getCode() == org.rocksdb.Status.Code.Corruption
        || String.valueOf(status.getState()).contains("No such file")) {
      return Kind.CORRUPTION;
    }
    return status.getSubCode() == org.rocksdb.Status.SubCode.NoSpace ? Kind.DISK_FULL : Kind.OTHER;
  }

  public Kind getKind() {
    return kind;
  }
}
