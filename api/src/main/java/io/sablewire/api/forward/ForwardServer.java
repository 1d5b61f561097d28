package io.sablewire.api.forward;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.Watermark;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.Token;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.ext.web.Router;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the writes that other API nodes forward. It never forwards them again. Unless {@code
 * isNodeReady}, it closes their connections, so that they repeat their pending writes themselves.
 */
record ForwardServer(
    ZoneWriter writer,
    IntFunction<Watermark> watermarks,
    Supplier<Token> token,
    BooleanSupplier isNodeReady,
    Function<Bytes, CredentialCheck> tokenChecks) {
  private static final Logger LOG = LoggerFactory.getLogger(ForwardServer.class);

  void registerRoute(Router adminRouter) {
    AdminSockets.registerRoute(adminRouter, ForwardCodec.PATH, token, this::serveSocket);
  }

  private void serveSocket(ServerWebSocket socket) {
    MessageBatcher replies = new MessageBatcher(socket);
    Set<Long> awaitedSequences = ConcurrentHashMap.newKeySet();
    AtomicBoolean isClosed = new AtomicBoolean();
    socket.closeHandler(_ -> isClosed.set(true));
    socket.exceptionHandler(error -> LOG.debug("A forwarding connection failed", error));
    socket.binaryMessageHandler(
        message -> {
          if (isClosed.get() || !isNodeReady.getAsBoolean()) {
            isClosed.set(true);
            socket.close();
            return;
          }
          MessageBatcher.readEntries(
              message,
              input -> {
                long sequence = input.readLong();
                if (sequence < 0) {
                  awaitedSequences.remove(~sequence);
                  return;
                }
                awaitedSequences.add(sequence);
                BooleanSupplier isAbandoned =
                    () -> isClosed.get() || !awaitedSequences.contains(sequence);
                ZoneWrite request = ForwardCodec.readRequest(input, isAbandoned, tokenChecks);
                int shardIndex = requireNonNull(request.guard().watermark()).shardIndex();
                var _ =
                    writer
                        .submit(request)
                        .whenComplete(
                            (result, error) -> {
                              awaitedSequences.remove(sequence);
                              long watermarkId = watermarks.apply(shardIndex).transactionId();
                              replies.addEntry(
                                  output ->
                                      writeReply(
                                          output.writeLong(sequence).writeLong(watermarkId),
                                          result,
                                          error));
                            });
              });
        });
  }

  private static void writeReply(
      ByteBuf output, @Nullable WriteResult result, @Nullable Throwable error) {
    output.writeBoolean(result != null);
    if (result != null) {
      ForwardCodec.writeResult(output, result);
    } else if (error instanceof WriteException refusal) {
      ForwardCodec.writeError(output, refusal);
    } else {
      LOG.error("Unexpected failure of a forwarded write", error);
      ForwardCodec.writeError(
          output, new WriteException(Reason.OUTCOME_UNKNOWN, "Internal error of another API node"));
    }
  }
}
