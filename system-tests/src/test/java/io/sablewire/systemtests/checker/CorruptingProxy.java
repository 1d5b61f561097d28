package io.sablewire.systemtests.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sablewire.checker.client.Cluster;
import io.sablewire.checker.client.Datagrams;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;

/** Forwards to the API node and the edge node of a small cluster, with one bug or none. */
final class CorruptingProxy implements AutoCloseable {
  private static final String THIRD_NAME_KEY = "746869726400\"";

  private static final Pattern IMPORTED_TEXT = Pattern.compile("TXT\\s\"?\\d+-\\d+");
  private static final int MIN_KEPT_VERSION_COUNT = 5;

  private record Reply(int status, Map<String, String> headers, String body, long time) {
    Reply withBody(int newStatus, String newBody) {
      return new Reply(newStatus, headers, newBody, time);
    }
  }

  private final @Nullable PlantedBug bug;
  private final Cluster cluster;
  private final Cluster.Node edge;
  private final HttpCaller http;
  private final HttpServer httpServer;
  // Virtual threads would share two carriers, which the checker's platform threads can starve.
  private final ExecutorService executor = Executors.newCachedThreadPool();
  // Clients retry after a timeout, so without a limit their abandoned requests accumulate here.
  private final Semaphore requestPermits = new Semaphore(128);
  private final DatagramSocket dnsSocket;
  private final Map<String, Reply> oldReplies = new ConcurrentHashMap<>();
  private final Map<Record, Message> oldAnswers = new HashMap<>();
  private final Map<Record, Message> importedAnswers = new HashMap<>();
  private final AtomicInteger occurrenceCount = new AtomicInteger();
  private final Set<String> delayedChanges = ConcurrentHashMap.newKeySet();
  private volatile @Nullable TSIG tsigKey;

  /** Writes a cluster.json that points to this proxy into {@code proxyDirectory}. */
  CorruptingProxy(@Nullable PlantedBug bug, Path clusterDirectory, Path proxyDirectory)
      throws Exception {
    this.bug = bug;
    cluster = Cluster.readFile(clusterDirectory);
    edge = cluster.findNodes("edge").getFirst();
    http = new HttpCaller(cluster, Thread::startVirtualThread);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    httpServer = HttpServer.create(anyPort, 1024);
    httpServer.setExecutor(executor);
    httpServer.createContext("/", this::handleRequest);
    httpServer.start();
    dnsSocket = new DatagramSocket(anyPort);
    Thread.startVirtualThread(this::serveDns);

    String url = "http://127.0.0.1:" + httpServer.getAddress().getPort();
    ObjectNode file =
        (ObjectNode) History.JSON.readTree(clusterDirectory.resolve(Cluster.FILE_NAME).toFile());
    file.putArray("api_urls").add(url);
    file.putArray("nodes")
        .addObject()
        .put("name", edge.name())
        .put("role", "edge")
        .put("admin_url", url)
        .put("dns_address", "127.0.0.1:" + dnsSocket.getLocalPort())
        .put("dns_update_address", "127.0.0.1:" + dnsSocket.getLocalPort());
    History.JSON.writeValue(proxyDirectory.resolve(Cluster.FILE_NAME).toFile(), file);
  }

  /** Counts only for a bug with a {@link PlantedBug#minOccurrenceCount}. */
  int getOccurrenceCount() {
    return bug == PlantedBug.REPORT_HELD_ZONE_AS_IN_SYNC
        ? getDelayedChangeCount()
        : occurrenceCount.get();
  }

  int getDelayedChangeCount() {
    return delayedChanges.size();
  }

  @Override
  public void close() {
    httpServer.stop(0);
    dnsSocket.close();
    http.close();
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String target = exchange.getRequestURI().toString();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Reply reply =
          routeRequest(exchange.getRequestMethod(), target, body, selectHeaders(exchange));
      byte[] bytes = reply.body().getBytes(UTF_8);
      reply.headers().forEach(exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(reply.status(), bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Map<String, String> selectHeaders(HttpExchange exchange) {
    Map<String, String> headers = new HashMap<>();
    Map.of(
            "Idempotency-Key", PlantedBug.IGNORE_IDEMPOTENCY_KEYS,
            "Sablewire-Deadline", PlantedBug.IGNORE_DEADLINES)
        .forEach(
            (name, droppingBug) -> {
              String value = exchange.getRequestHeaders().getFirst(name);
              if (value != null && bug != droppingBug) {
                headers.put(name, value);
              }
            });
    return headers;
  }

  private Reply routeRequest(String method, String target, String body, Map<String, String> headers)
      throws IOException, InterruptedException {
    if (!requestPermits.tryAcquire()) {
      return new Reply(429, Map.of(), "{}", History.readClock());
    }
    try {
      return target.matches("/v1/(zones|accounts).*")
          ? callApi(method, target, body, headers)
          : callEdge(target);
    } finally {
      requestPermits.release();
    }
  }

  private Reply callApi(String method, String target, String body, Map<String, String> headers)
      throws IOException, InterruptedException {
    boolean isAffectedEdit = target.endsWith("/rrsets") && isAffected();
    if (bug == PlantedBug.ACKNOWLEDGE_WITHOUT_SAVING && isAffectedEdit) {
      ObjectNode edit = (ObjectNode) History.JSON.readTree(body);
      body =
          edit.set("rrsets", edit.withArray("rrsets").removeIf(rrset -> rrset.has("ttl")))
              .toString();
    }
    String url = cluster.apiUrls().getFirst() + target;
    boolean isImport = target.contains("/zonefile");
    if (bug == PlantedBug.LOSE_KEPT_EDITS && isImport) {
      return importWithoutKeptEdits(url, body, headers);
    }
    Reply reply = forwardRequest(method, url, body, headers);
    if (target.contains("/changes/") && reply.body().contains("delayed")) {
      delayedChanges.add(target);
    }
    if (target.endsWith("/tsig-keys") && reply.status() == 201) {
      JsonNode credential = History.JSON.readTree(reply.body());
      tsigKey =
          new TSIG(
              TSIG.HMAC_SHA256, credential.get("name").asText(), credential.get("secret").asText());
    }
    return switch (bug) {
      case SAVE_BUT_REFUSE -> isAffectedEdit ? reply.withBody(429, "{}") : reply;
      case REJECT_VALID_EDITS -> isAffectedEdit ? reply.withBody(422, "{}") : reply;
      case REPORT_LATE_JOB_START ->
          isImport && reply.status() == 200 ? reportLateStart(reply) : reply;
      case ACCEPT_SECOND_IMPORT -> {
        boolean isRefused = isImport && reply.status() == 409 && body.startsWith("malformed");
        occurrenceCount.addAndGet(isRefused ? 1 : 0);
        yield isRefused ? reply.withBody(422, "{}") : reply;
      }
      case REPORT_HELD_ZONE_AS_IN_SYNC ->
          target.contains("/changes/")
              ? reply.withBody(reply.status(), reply.body().replace("delayed", "in_sync"))
              : reply;
      case null, default -> reply;
    };
  }

  /** Claims that the job began a second before it did, so it replaces the edits of that second. */
  private Reply importWithoutKeptEdits(String url, String body, Map<String, String> headers)
      throws IOException, InterruptedException {
    Reply zone = forwardRequest("GET", url.substring(0, url.indexOf("/zonefile")), "", Map.of());
    Thread.sleep(Duration.ofSeconds(1));
    Reply reply = forwardRequest("PUT", url, body, headers);
    if (zone.status() != 200 || reply.status() != 200) {
      return reply;
    }
    ObjectNode result = (ObjectNode) History.JSON.readTree(reply.body());
    long actualVersion = result.required("start_version").asLong();
    long claimedVersion =
        Math.min(actualVersion, History.JSON.readTree(zone.body()).required("version").asLong());
    if (zone.body().contains("giant.")
        && actualVersion - claimedVersion >= MIN_KEPT_VERSION_COUNT) {
      occurrenceCount.incrementAndGet();
    }
    return reply.withBody(200, result.put("start_version", claimedVersion).toString());
  }

  /** A product that keeps no edits could excuse itself in this way. */
  private Reply reportLateStart(Reply reply) throws IOException {
    ObjectNode result = (ObjectNode) History.JSON.readTree(reply.body());
    long claimedVersion = result.required("version").asLong() - 1;
    if (claimedVersion - result.required("start_version").asLong() >= MIN_KEPT_VERSION_COUNT) {
      occurrenceCount.incrementAndGet();
    }
    return reply.withBody(200, result.put("start_version", claimedVersion).toString());
  }

  /** Takes the upper half of the keys from {@code old}, as a rewrite in key order would. */
  private Reply mixImports(Reply old, Reply reply) {
    List<String> lines = reply.body().lines().toList();
    if (lines.size() < 20_000) {
      return reply;
    }
    String middleLine = lines.get(lines.size() / 2);
    List<String> oldLines =
        old.body().lines().filter(line -> line.compareTo(middleLine) >= 0).toList();
    Set<String> currentLines = Set.copyOf(lines);
    if (oldLines.stream().filter(currentLines::contains).count() < lines.size() / 4) {
      occurrenceCount.incrementAndGet();
    }
    return reply.withBody(
        200,
        Stream.concat(lines.stream().limit(lines.size() / 2), oldLines.stream())
            .collect(joining("\n")));
  }

  /** Each name is old or new, and never goes backward, but the names do not change together. */
  private Message selectFirstImportedAnswer(Message answer) {
    if (!answer.getQuestion().getName().toString().contains(".giant.")
        || !IMPORTED_TEXT.matcher(answer.sectionToString(Section.ANSWER)).find()) {
      return answer;
    }
    Message first = importedAnswers.computeIfAbsent(answer.getQuestion(), _ -> answer);
    if (!first.getSection(Section.ANSWER).equals(answer.getSection(Section.ANSWER))) {
      occurrenceCount.incrementAndGet();
    }
    first.getHeader().setID(answer.getHeader().getID());
    return first;
  }

  private Reply callEdge(String target) throws IOException, InterruptedException {
    Reply reply = forwardRequest("GET", edge.adminUrl() + target, "", Map.of());
    if (reply.status() != 200) {
      return reply;
    }
    if (target.equals("/metrics")) {
      String counter = "\nsablewire_edge_digest_mismatches_total ";
      return bug == PlantedBug.REPAIR_DRIFT
          ? reply.withBody(200, reply.body().replace(counter + "0", counter + reply.time()))
          : reply;
    }
    String resource = target.replaceAll("min_sequence=\\d+", "");
    Reply old = oldReplies.computeIfAbsent(resource, _ -> reply);
    boolean isKeyRead = target.contains("/keys");
    boolean hasMinSequence = isKeyRead && !target.contains("min_sequence=0");
    long ageMillis = (reply.time() - old.time()) / 1000;
    return switch (bug) {
      case KEEP_ORPHAN_KEY ->
          isKeyRead
              ? reply.withBody(200, reply.body() + "{\"key\":\"03\",\"value\":\"00\"}\n")
              : reply;
      case REPORT_NEW_VERSION_WITH_OLD_KEYS -> isKeyRead ? reply.withBody(200, old.body()) : reply;
      case APPLY_PART_OF_AN_EDIT ->
          reply.withBody(
              200,
              reply
                  .body()
                  .lines()
                  .filter(line -> !line.contains(THIRD_NAME_KEY))
                  .collect(joining("\n")));
      // The checker's final read has a parameter, and stays correct.
      case APPLY_HALF_OF_AN_IMPORT -> target.endsWith("/keys") ? mixImports(old, reply) : reply;
      case REPLAY_OLD_KEYS -> isKeyRead && !hasMinSequence && isAffected() ? old : reply;
      case IGNORE_MIN_SEQUENCE -> hasMinSequence ? old : reply;
      case REPORT_OTHER_ZONE_ID ->
          reply.withBody(200, reply.body().replaceAll("\"zone_id\":\"\\d+", "\"zone_id\":\"42"));
      case LAG_BEHIND_STATUS -> {
        if (ageMillis > 1000) {
          oldReplies.put(resource, reply);
        }
        yield isKeyRead || ageMillis > 1000 ? reply : old;
      }
      case BLOCK_NEIGHBORS ->
          !isKeyRead && target.contains("/neighbor") && reply.time() < getUnblockTime()
              ? old
              : reply;
      case null, default -> reply;
    };
  }

  private long getUnblockTime() {
    return oldReplies.values().stream().mapToLong(Reply::time).min().orElseThrow() + 16_000_000;
  }

  private Reply forwardRequest(
      String method, String url, String body, Map<String, String> requestHeaders)
      throws IOException, InterruptedException {
    HttpCaller.Response response =
        http.sendRequest(method, url, body, Duration.ofMinutes(1), requestHeaders);
    Map<String, String> headers =
        Maps.filterKeys(
            response.headers(), name -> Ascii.toLowerCase(name).startsWith("sablewire-"));
    return new Reply(response.statusCode(), headers, response.body(), History.readClock());
  }

  private void serveDns() {
    HostAndPort address = HostAndPort.fromString(edge.dnsAddress());
    SimpleResolver upstream =
        new SimpleResolver(new InetSocketAddress(address.getHost(), address.getPort()));
    while (!dnsSocket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(new byte[512], 512);
        dnsSocket.receive(packet);
        Message query = new Message(packet.getData());
        if (query.getHeader().getOpcode() == Opcode.UPDATE) {
          Thread.startVirtualThread(() -> forwardUpdate(packet, query));
          continue;
        }
        Message answer = upstream.send(query);
        oldAnswers.putIfAbsent(query.getQuestion(), answer);
        if (bug == PlantedBug.REPLAY_OLD_DNS_ANSWERS && isAffected()) {
          answer = oldAnswers.get(query.getQuestion());
          answer.getHeader().setID(query.getHeader().getID());
        } else if (bug == PlantedBug.ANSWER_NAMES_FROM_AN_EARLIER_IMPORT) {
          answer = selectFirstImportedAnswer(answer);
        } else if (bug == PlantedBug.REFUSE_HOSTED_DOMAINS && isAffected()) {
          answer.removeAllRecords(Section.ANSWER);
          answer.removeAllRecords(Section.AUTHORITY);
          answer.getHeader().setRcode(Rcode.REFUSED);
        }
        packet.setData(answer.toWire());
        dnsSocket.send(packet);
      } catch (IOException e) {
        // The client times out, as after any lost datagram.
      }
    }
  }

  private void forwardUpdate(DatagramPacket packet, Message update) {
    byte[] wire = Arrays.copyOf(packet.getData(), packet.getLength());
    if (bug == PlantedBug.SAVE_REPLAYED_UPDATES) {
      // With another id and signature, the copy is a new update.
      update.removeAllRecords(Section.ADDITIONAL);
      update.getHeader().setID(ThreadLocalRandom.current().nextInt(1 << 16));
      update.setTSIG(tsigKey);
      wire = update.toWire(Message.MAXLENGTH);
    }
    try {
      String address = requireNonNull(cluster.findNodes("api").getFirst().dnsUpdateAddress());
      packet.setData(Datagrams.exchangeBytes(address, wire));
      dnsSocket.send(packet);
    } catch (IOException e) {
      // The client times out, as after any lost datagram.
    }
  }

  private static boolean isAffected() {
    return ThreadLocalRandom.current().nextInt(3) == 0;
  }
}
