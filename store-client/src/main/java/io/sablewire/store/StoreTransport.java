package io.sablewire.store;

import com.google.common.net.HostAndPort;
import io.grpc.BindableService;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates gRPC channels and servers that use the cluster token and, if configured, TLS. */
public final class StoreTransport {
  /** Covers {@link StoreClient#MAX_VALUE_BYTES}, plus keys, states and range pages. */
  public static final int MAX_MESSAGE_BYTES = 2 * EdgeBatch.MAX_BYTES;

  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int KEEPALIVE_SECONDS = 10;

  /** gRPC's adaptive window starts below a long link's bandwidth-delay product, and sends pings. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

  private static final int MAX_CALLS_PER_CONNECTION = 20_000;
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> APPEND_AUTHORIZATION =
      Metadata.Key.of("append-authorization", Metadata.ASCII_STRING_MARSHALLER);

  // Separate, so that frames from a parent never wait for handshakes and checkpoint uploads.
  private static final EventLoopGroup CLIENT_LOOPS = createEventLoops("store-client");
  private static final EventLoopGroup SERVER_LOOPS = createEventLoops("store-server");
  private static final EventLoopGroup TRANSFER_LOOPS = createEventLoops("store-transfer");

  // gRPC logs a stack trace for each stream that a lost peer leaves; callers log the failed call.
  // The field keeps the logger, and so its level, from being collected.
  private static final java.util.logging.Logger GRPC_LOG =
      java.util.logging.Logger.getLogger("io.grpc.netty");

  static {
    GRPC_LOG.setLevel(java.util.logging.Level.SEVERE);
  }

  private final Token token;
  private final @Nullable SslContext clientTls;

  /**
   * Channels use TLS, and verify the server's host name, if {@code certificateAuthority} is set.
   */
  public StoreTransport(Token token, @Nullable Path certificateAuthority) {
    this.token = token;
    try {
      clientTls =
          certificateAuthority == null
              ? null
              : GrpcSslContexts.forClient().trustManager(certificateAuthority.toFile()).build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new UsageException("Cannot load --tls-ca=%s: %s", certificateAuthority, e);
    }
  }

  private static EventLoopGroup createEventLoops(String threadName) {
    return new MultiThreadIoEventLoopGroup(
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8),
        new DefaultThreadFactory(threadName, true),
        NioIoHandler.newFactory());
  }

  public static StoreTransport fromOptions(NodeOptions options) {
    return new StoreTransport(
        options.readClusterToken(),
        options.getTlsFiles().map(TlsFiles::certificateAuthority).orElse(null));
  }

  /** Opens a channel whose callbacks run on an event loop and must not block. */
  public ManagedChannel openChannel(HostAndPort address) {
    return configureChannel(address).directExecutor().build();
  }

  /** Opens a channel that parses its replies in a thread pool, so that they delay no others. */
  public ManagedChannel openBulkChannel(HostAndPort address) {
    return configureChannel(address).build();
  }

  /** Like {@link #openChannel}, on event loops that carry no frames and no reads. */
  public ManagedChannel openTransferChannel(HostAndPort address) {
    return configureChannel(address).eventLoopGroup(TRANSFER_LOOPS).directExecutor().build();
  }

  private NettyChannelBuilder configureChannel(HostAndPort address) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(address.getHost(), address.getPort())
            .eventLoopGroup(CLIENT_LOOPS)
            .channelType(NioSocketChannel.class)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .proxyDetector(_ -> null)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .disableRetry()
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .intercept(attachToken(AUTHORIZATION, token));
    return clientTls == null ? builder.usePlaintext() : builder.sslContext(clientTls);
  }

  /**
   * Starts a server that refuses calls without the cluster token. Service methods run on an event
   * loop and must not wait.
   */
  public Server startServer(
      HostAndPort address, Optional<KeyManagerFactory> tls, List<BindableService> services)
      throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(address.getHost(), address.getPort()))
            .bossEventLoopGroup(SERVER_LOOPS)
            .workerEventLoopGroup(SERVER_LOOPS)
            .channelType(NioServerSocketChannel.class)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .flowControlWindow(NettyServerBuilder.DEFAULT_FLOW_CONTROL_WINDOW)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .directExecutor()
            .intercept(
                new TokenCheck(AUTHORIZATION, token, "The token in --cluster-token-file is wrong"));
    if (tls.isPresent()) {
      builder.sslContext(GrpcSslContexts.configure(SslContextBuilder.forServer(tls.get())).build());
    }
    services.forEach(builder::addService);
    return builder.build().start();
  }

  /**
   * Lets {@code service} refuse calls without the append token, or all if {@code token} is null.
   */
  public static BindableService requireAppendToken(BindableService service, @Nullable Token token) {
    String refusal =
        token == null
            ? "This root has no --append-token-file"
            : "The token in --append-token-file is wrong";
    return () ->
        ServerInterceptors.intercept(service, new TokenCheck(APPEND_AUTHORIZATION, token, refusal));
  }

  /** Returns an interceptor that passes {@link #requireAppendToken}. */
  public static ClientInterceptor attachAppendToken(Token token) {
    return attachToken(APPEND_AUTHORIZATION, token);
  }

  private static ClientInterceptor attachToken(Metadata.Key<String> header, Token token) {
    Metadata headers = new Metadata();
    headers.put(header, token.toBearerHeader());
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  private record TokenCheck(Metadata.Key<String> header, @Nullable Token token, String refusal)
      implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (token != null && token.matches(Token.parseBearerHeader(headers.get(header)))) {
        return next.startCall(call, headers);
      }
      call.close(Status.UNAUTHENTICATED.withDescription(refusal), new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }
}
