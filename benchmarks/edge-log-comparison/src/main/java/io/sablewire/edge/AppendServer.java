package io.sablewire.edge;

import com.google.common.net.HostAndPort;
import io.grpc.stub.StreamObserver;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The product's append service, with the heartbeats of a healthy root. */
public final class AppendServer extends StoreImplBase {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public static void startServer(
      StoreTransport transport, HostAndPort address, TlsFiles tls, KafkaLogWriter writer)
      throws IOException {
    transport.startServer(
        address, Optional.of(tls), List.of(new AppendServer(), new EdgeLogService(writer)));
  }

  @Override
  public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
    Report report = Report.newBuilder().setServingCount(1).build();
    timer.scheduleWithFixedDelay(() -> responses.onNext(report), 0, 100, TimeUnit.MILLISECONDS);
    return new StreamObserver<>() {
      @Override
      public void onNext(WatchRequest request) {}

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }
}
