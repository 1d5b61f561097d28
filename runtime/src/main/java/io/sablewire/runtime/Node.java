package io.sablewire.runtime;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** What every node role shares: the admin server, metrics, readiness and the process lifecycle. */
public final class Node implements AutoCloseable {
  /** The readiness check that a drained node fails. */
  public static final String UNDRAINED_CHECK = "undrained";

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
  private static final int FATAL_EXIT_CODE = 70;

  /** Starts a role's components and returns. It may block while it waits for dependencies. */
  public interface Role {
    void start(Node node) throws Exception;
  }

  /** The body of a long-lived thread. It must end when it is interrupted. */
  public interface Task {
    void run() throws Exception;
  }

  private final NodeOptions options;
  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
  private final Router adminRouter = Router.router(vertx);
  private final PrometheusRegistry metrics = new PrometheusRegistry();
  private final Map<String, BooleanSupplier> readinessChecks = new ConcurrentSkipListMap<>();
  private volatile Supplier<@Nullable String> waitReason = () -> null;
  private DoubleConsumer brokerExpiry = _ -> {};
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private final WithdrawalTimer withdrawalTimer = new WithdrawalTimer(Ticker.systemTicker());
  private volatile Duration stopDelay = Duration.ZERO;
  private volatile boolean isStarted;
  private volatile boolean isStopping;

  private Node(NodeOptions options) {
    this.options = options;
  }

  /**
   * Runs {@code role} until the process is signalled. An uncaught exception on any thread halts the
   * process, because a node without one of its threads would otherwise still report ready.
   */
  public static int run(NodeOptions options, Role role) throws Exception {
    // Caffeine and gRPC use java.util.logging, whose own handler does not write JSON.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    KafkaClock.installClock();
    BoundedRecords.installLimit();
    KafkaTimeouts.patchClients();
    Thread.setDefaultUncaughtExceptionHandler(Node::haltAfterUncaught);
    Node node = new Node(options);
    Runtime.getRuntime().addShutdownHook(new Thread(node::closeWithTimeout, "shutdown"));
    node.startRole(role);
    new CountDownLatch(1).await();
    return 0;
  }

  /** Starts {@code role} inside the caller's process. The caller closes the node. */
  public static Node start(NodeOptions options, Role role) throws Exception {
    Node node = new Node(options);
    try {
      node.startRole(role);
      return node;
    } catch (Exception e) {
      node.close();
      throw e;
    }
  }

  /** Logs an unrecoverable error and ends the process without running shutdown hooks. */
  public static void halt(String message, Throwable cause) {
    try {
      LOG.error("{}; halting", message, cause);
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_CODE);
    }
  }

  /** An {@link Thread.UncaughtExceptionHandler} that calls {@link #halt}. */
  public static void haltAfterUncaught(Thread thread, Throwable error) {
    halt("Uncaught exception in thread=" + thread.getName(), error);
  }

  public Vertx getVertx() {
    return vertx;
  }

  /** Returns the router of the admin server. Routes may be added at any time. */
  public Router getAdminRouter() {
    return adminRouter;
  }

  public PrometheusRegistry getMetrics() {
    return metrics;
  }

  public boolean isStopping() {
    return isStopping;
  }

  public boolean isReady() {
    return readinessChecks.values().stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  /** Makes /ready answer 503 while {@code check}, which must not block, returns false. */
  public void addReadinessCheck(String name, BooleanSupplier check) {
    readinessChecks.put(name, check);
  }

  /** Adds the text of {@code reason}, unless that is null, to each 503 of /ready. */
  public void setWaitReason(Supplier<@Nullable String> reason) {
    waitReason = reason;
  }

  /** After a stop signal, lets the node run for up to {@code delay} while /ready answers 503. */
  public void setStopDelay(Duration delay) {
    stopDelay = delay;
  }

  /** Closes {@code resource} at shutdown, in reverse order of registration, and returns it. */
  public <T extends AutoCloseable> T closeOnShutdown(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  /** Runs {@code task} on a thread that is interrupted and joined at shutdown. */
  public void startThread(String name, Task task) {
    Thread thread = Thread.ofPlatform().name(name).daemon().start(() -> runTask(name, task));
    closeOnShutdown(
        () -> {
          thread.interrupt();
          thread.join();
        });
  }

  void watchBrokerCertificates(BrokerCertificates certificates) {
    startThread("broker-certificates", () -> certificates.runChecks(brokerExpiry));
  }

  /** Returns a route handler that passes only requests with the operator token. */
  public Handler<RoutingContext> createOperatorTokenCheck() {
    TokenHash tokenHash = options.getOperatorTokenHash();
    return context -> {
      String header = context.request().getHeader(HttpHeaders.AUTHORIZATION);
      if (tokenHash.matches(Token.parseBearerHeader(header))) {
        context.next();
      } else {
        Problems.sendProblem(context.response(), 401, "The operator token is required");
      }
    };
  }

  /** Returns server options for the listener {@code flag}, with TLS and the non-loopback guard. */
  public HttpServerOptions createHttpServerOptions(String flag, HostAndPort address) {
    options.checkListenAddress(flag, address);
    HttpServerOptions serverOptions =
        new HttpServerOptions()
            .setHost(address.getHost())
            .setPort(address.getPort())
            // A machine that loses power closes no connection.
            .setTcpKeepAlive(true);
    options
        .getTlsFiles()
        .ifPresent(
            tls ->
                serverOptions
                    .setSsl(true)
                    // Clients that time out reconnect, so handshakes must be cheap
                    // (journal/overload.md).
                    .setSslEngineOptions(
                        OpenSSLEngineOptions.isAvailable()
                            ? new OpenSSLEngineOptions()
                            : new JdkSSLEngineOptions())
                    .setKeyCertOptions(tls.createKeyOptions()));
    return serverOptions;
  }

  @Override
  public void close() {
    isStopping = true;
    for (AutoCloseable resource; (resource = resources.pollFirst()) != null; ) {
      try {
        resource.close();
      } catch (Exception e) {
        LOG.warn("Cannot close {}", resource, e);
      }
    }
    vertx.close().await();
  }

  private void startRole(Role role) throws Exception {
    RuntimeMetrics.registerMetrics(metrics);
    brokerExpiry = CertificateMetrics.registerMetrics(options.getTlsFiles(), metrics);
    addReadinessCheck("started", () -> isStarted && !isStopping);
    Problems.installErrorHandlers(adminRouter);
    adminRouter.get("/health").handler(context -> context.end("ok\n"));
    adminRouter.get("/ready").handler(this::sendReadiness);
    adminRouter.get("/metrics").blockingHandler(this::sendMetrics, false);
    vertx
        .createHttpServer(createHttpServerOptions("--admin-listen", options.getAdminAddress()))
        .requestHandler(adminRouter)
        .listen()
        .await();
    role.start(this);
    isStarted = true;
    LOG.info("Started node={} admin_address={}", options.getName(), options.getAdminAddress());
  }

  private void runTask(String name, Task task) {
    try {
      task.run();
    } catch (Exception e) {
      if (!isStopping) {
        throw new IllegalStateException("Task %s failed".formatted(name), e);
      }
    }
  }

  private void sendReadiness(RoutingContext context) {
    List<String> excludedChecks = context.queryParam("exclude");
    List<String> failedChecks =
        readinessChecks.entrySet().stream()
            .filter(check -> !excludedChecks.contains(check.getKey()))
            .filter(check -> !check.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    // A caller that ignores draining routes no clients.
    if (!excludedChecks.contains(UNDRAINED_CHECK)) {
      withdrawalTimer.recordCheck(failedChecks.isEmpty());
    }
    if (failedChecks.isEmpty()) {
      context.end("ready\n");
    } else {
      String reason = waitReason.get();
      Problems.sendProblem(
          context.response(),
          503,
          "Failed readiness checks: " + failedChecks + (reason == null ? "" : ": " + reason));
    }
  }

  private void sendMetrics(RoutingContext context) {
    try {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      // The registry knows a counter by its name without the suffix.
      List<String> names = context.queryParam("name[]");
      PrometheusTextFormatWriter.create()
          .write(
              output,
              names.isEmpty()
                  ? metrics.scrape()
                  : metrics.scrape(
                      name -> names.contains(name) || names.contains(name + "_total")));
      context
          .response()
          .putHeader(HttpHeaders.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE)
          .end(Buffer.buffer(output.toByteArray()));
    } catch (IOException e) {
      context.fail(e);
    }
  }

  private void closeWithTimeout() {
    addReadinessCheck("not_stopping", () -> false);
    Duration delay = withdrawalTimer.getRemainingDelay(stopDelay);
    LOG.info("Stopping node={} after delay={}", options.getName(), delay);
    try {
      Thread.sleep(delay);
      if (!Thread.ofPlatform().name("close").daemon().start(this::close).join(SHUTDOWN_TIMEOUT)) {
        LOG.warn("Shutdown exceeded timeout={}", SHUTDOWN_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
