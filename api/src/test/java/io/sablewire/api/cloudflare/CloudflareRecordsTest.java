package io.sablewire.api.cloudflare;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.AccountRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.routes.RRsetRoutes;
import io.sablewire.api.routes.RollbackRoutes;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ImportOptions;
import io.sablewire.api.zonefile.ZoneFileRoutes;
import io.sablewire.core.KnownBug;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.recordid.RetainedRecordIds;
import io.vertx.core.http.HttpServerOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;
import picocli.CommandLine;

/** The record operations on a real database. In request bodies, {@code '} stands for {@code "}. */
class CloudflareRecordsTest {
  private static final Token TOKEN = Token.generate();

  /** Each task runs between one request's read and its write. */
  private static final Queue<Runnable> CONCURRENT_TASKS = new ConcurrentLinkedQueue<>();

  private static volatile WriteRequest lastRequest;
  private static WriteFixture fixture;
  private static Node node;
  private static ApiServer server;
  private static HttpClient client;

  private Zone zone;
  private String recordsPath;
  private String nativePath;
  private int importCount;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    node =
        Node.start(
            CommandLine.populateCommand(
                new NodeOptions(), "--name=api", "--admin-listen=127.0.0.1:0"),
            _ -> {});
    ZoneWriter writer =
        request -> {
          Runnable task = CONCURRENT_TASKS.poll();
          if (task != null) {
            task.run();
          }
          lastRequest = request;
          return fixture.writer.submit(request);
        };
    AccountStore accounts = new AccountStore(fixture.database);
    ZoneFileRoutes zoneFiles =
        ZoneFileRoutes.start(
            node,
            fixture.database,
            writer,
            directory,
            new ImportOptions(),
            _ -> CredentialCheck.NONE);
    server =
        new ApiServer(
            node.getVertx(),
            new HttpServerOptions().setHost("127.0.0.1").setPort(0),
            node.getMetrics(),
            new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
            new Authenticator(TokenHash.compute(TOKEN.value()), accounts, _ -> false),
            List.of(
                zoneFiles,
                new RRsetRoutes(writer, new ZoneQueries(fixture.database)),
                new RollbackRoutes(
                    writer, zoneFiles.getJobs(), fixture.database, Duration.ofDays(7)),
                new CloudflareRoutes(
                    writer, fixture.database, new AccountRegistry(accounts), zoneFiles)));
    client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  @AfterAll
  static void stopServer() throws Exception {
    client.close();
    server.close();
    node.close();
    fixture.close();
  }

  @BeforeEach
  void createZone() throws Exception {
    zone = fixture.createZone(UUID.randomUUID() + ".test");
    recordsPath = "/client/v4/zones/%032x/dns_records".formatted(zone.id());
    nativePath = "/v1/zones/" + zone.id();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      standby | 192.0.2.1 | 'name':'retired'      | 'name':'www'
      www     | 192.0.2.2 | 'content':'192.0.2.2' | 'content':'192.0.2.1'
      """)
  void deletesTheRecordWithTheIdAfterASwap(
      String name, String address, String oldPatch, String newPatch) throws Exception {
    String oldId = createAddress("www", "192.0.2.1", 60);
    String newId = createAddress(name, address, 60);
    interleaveRequests(() -> patchRecords(oldId, oldPatch, newId, newPatch), "DELETE", oldId, "");
    assertThat(listMembers("id")).containsExactly(newId);
  }

  @Test
  void keepsConcurrentChangesToMembersThatAPatchOmits() throws Exception {
    String id = createAddress("www", "192.0.2.1", 3600);
    String siblingId = createAddress("www", "192.0.2.2", 3600);
    interleaveRequests(() -> patchRecords(siblingId, "'ttl':60"), "PATCH", id, "{'comment':'a'}");
    assertThat(listMembers("ttl")).containsExactly("60", "60");
    interleaveRequests(() -> patchRecords(id, "'comment':'b'"), "PATCH", id, "{'ttl':70}");
    interleaveRequests(
        () -> patchRecords(id, "'content':'192.0.2.0'"), "PATCH", id, "{'tags':['c']}");
    assertThat(listMembers("comment")).containsExactly("b", "null");
    assertThat(listNativeRecords()).containsExactly("192.0.2.0", "192.0.2.2");
    assertThat(listMembers("ttl")).containsExactly("70", "70");
  }

  @Test
  void savesAllConcurrentPatchesOfOneRecord() throws Exception {
    String id = createAddress("www", "192.0.2.1", 60);
    List<CompletableFuture<HttpResponse<String>>> responses =
        IntStream.range(0, 50)
            .mapToObj(
                index ->
                    sendRequest(
                        "PATCH",
                        recordsPath + "/" + id,
                        "{'content':'10.0.0.%d'}".formatted(index)))
            .toList();
    assertThat(responses).map(response -> response.join().statusCode()).containsOnly(200);
    assertThat(listMembers("id")).containsExactly(id);
  }

  @Test
  void writesNoTtlInAPatchWithoutOne() throws Exception {
    String first = createAddress("a", "192.0.2.1", 86400);
    String second = createAddress("a", "192.0.2.2", 86400);
    String third = createAddress("b", "192.0.2.3", 500);
    patchRecords(first, "'ttl':60", second, "'comment':'backup'");
    assertThat(listMembers("ttl")).containsExactly("60", "60", "500");
    patchRecords(second, "'name':'b'");
    assertThat(listMembers("ttl")).containsExactly("60", "500", "500");
    patchRecords(first, "'name':'b'", second, "'name':'a'", third, "'name':'c'");
    assertThat(listMembers("ttl")).containsExactly("500", "60", "500");
  }

  @Test
  void keepsATtlOfOneSecond() throws Exception {
    importZone("www 1 A 192.0.2.1");
    patchRecords(listMembers("id").getFirst(), "'comment':'a'");
    assertThat(fetchJson("GET", nativePath + "/rrsets", "").findValuesAsText("ttl"))
        .containsExactly("1");
  }

  @Test
  void listsTheSameIdDuringUpdates() throws Exception {
    String id = createAddress("www", "192.0.2.1", 60);
    for (int index = 0; index < 100; index++) {
      List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
      responses.add(
          sendRequest("PATCH", recordsPath + "/" + id, "{'content':'10.0.0.%d'}".formatted(index)));
      IntStream.range(0, 8).forEach(_ -> responses.add(sendRequest("GET", recordsPath, "")));
      assertThat(responses).allSatisfy(response -> assertThat(response.join().body()).contains(id));
    }
  }

  @Test
  void assignsIdsFromANewSnapshotIfTheZoneChanged() throws Exception {
    importZone("www 60 A 192.0.2.1");
    CompletableFuture<HttpResponse<String>> list;
    try (Connection connection = fixture.database.getShard(zone.id()).getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand(
              "UPDATE domains SET version = version + 1 WHERE name = ?", zone.domain().toString())
          .addCommand("UPDATE zones SET version = version + 1 WHERE id = ?", zone.id())
          .addCommand(
              "UPDATE rrsets SET ttl = 70 WHERE generation = (SELECT generation FROM zones WHERE id = ?)",
              zone.id())
          .execute(connection);
      list = sendRequest("GET", recordsPath, "");
      waitForLockWaiters(1);
      connection.commit();
    }
    assertThat(list.get(60, SECONDS).body()).contains("\"ttl\":70", listMembers("id").getFirst());
  }

  @Test
  void keepsIdsWhileARollbackPointHoldsTheirRecords() throws Exception {
    String id = createAddress("www", "192.0.2.1", 60);
    patchRecords(id, "'comment':'ticket'");
    long version = importZone("wrong 60 A 192.0.2.9");
    assertThat(listMembers("id")).doesNotContain(id);
    fetchJson("POST", nativePath + "/rollback", "{'version':%d}".formatted(version));
    assertThat(listMembers("id")).containsExactly(id);
    assertThat(listMembers("comment")).containsExactly("ticket");

    fixture.queryTexts(
        zone,
        "UPDATE detached_generations SET replaced_at = NULL WHERE zone_id = ? RETURNING state",
        zone.id());
    listMembers("id");
    assertThat(fixture.queryTexts(zone, "SELECT id FROM record_ids WHERE zone_id = ?", zone.id()))
        .containsExactly(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "replace", "move", "swap", "comment", "overwrite"})
  void restoresTheIdsAndAttributesOfEachRollbackPoint(String edit) throws Exception {
    String first = createAddress("a", "192.0.2.1", 60);
    String second = createAddress("b", "192.0.2.1", 60);
    patchRecords(first, "'comment':'ticket','tags':['team:dns']");
    JsonNode original = listRecords();
    long firstVersion = importZone("a 60 A 192.0.2.1\nb 60 A 192.0.2.1\n");
    long secondVersion =
        importZone(edit.equals("overwrite") ? "; empty\n" : "a 60 A 192.0.2.1\nb 60 A 192.0.2.1\n");
    switch (edit) {
      case "delete", "replace" -> fetchJson("DELETE", recordsPath + "/" + first, "");
      case "move" -> patchRecords(first, "'name':'c','content':'192.0.2.3'");
      case "swap" -> patchRecords(first, "'name':'b'", second, "'name':'a'");
      case "comment" -> patchRecords(first, "'comment':'other','tags':[]");
      default -> {}
    }
    if (edit.equals("replace") || edit.equals("overwrite")) {
      createAddress("a", "192.0.2.1", 60);
    }
    JsonNode edited = listRecords();

    long undoVersion = rollBack(nativePath, secondVersion).get("version").asLong();
    assertThat(listRecords()).isEqualTo(original);
    rollBack(nativePath, undoVersion);
    assertThat(listRecords()).isEqualTo(edited);
    rollBack(nativePath, firstVersion);
    assertThat(listRecords()).isEqualTo(original);
    assertThat(fetchJson("GET", recordsPath + "/" + first, "").get("result"))
        .isEqualTo(original.get(0));
  }

  @Test
  void dropsALaterCommentOfARecordThatHadNoIdAtTheRollbackPoint() throws Exception {
    importZone("a 300 A 192.0.2.1\n");
    long version = importZone("; empty\n");
    patchRecords(createAddress("a", "192.0.2.1", 1), "'comment':'later'");
    JsonNode edited = listRecords();

    long undoVersion = rollBack(nativePath, version).get("version").asLong();

    assertThat(listMembers("comment")).containsExactly("null");
    assertThat(listMembers("ttl")).containsExactly("300");
    rollBack(nativePath, undoVersion);
    assertThat(listRecords()).isEqualTo(edited);
  }

  @Test
  void restoresIdsFromEachPointOfADeletedZone() throws Exception {
    String deletedId = createAddress("a", "192.0.2.1", 60);
    String keptId = createAddress("b", "192.0.2.1", 60);
    long importVersion = importZone("a 60 A 192.0.2.1\nb 60 A 192.0.2.1\n");
    fetchJson("DELETE", recordsPath + "/" + deletedId, "");
    long deletionVersion = deleteZone(zone.id());

    long successorId = zone.id();
    for (long version : List.of(deletionVersion, importVersion)) {
      successorId = rollBack("/v1/zones/" + successorId, version).get("id").asLong();
      recordsPath = "/client/v4/zones/%032x/dns_records".formatted(successorId);
      assertThat(listMembers("id"))
          .isEqualTo(version == importVersion ? List.of(deletedId, keptId) : List.of(keptId));
      deleteZone(successorId);
    }
  }

  @Test
  void keepsTheIdsOfADeletionsPointAfterARestorationFromAnEarlierOne() throws Exception {
    long importVersion = importZone("a 60 A 192.0.2.1");
    String id = createAddress("b", "192.0.2.1", 60);
    long deletionVersion = deleteZone(zone.id());

    long successorId = rollBack("/v1/zones/" + zone.id(), importVersion).get("id").asLong();
    rollBack("/v1/zones/" + successorId, deletionVersion);
    recordsPath = "/client/v4/zones/%032x/dns_records".formatted(successorId);
    assertThat(listMembers("id")).contains(id);
  }

  @Test
  void retainsOnlyOlderIdsAndDeletesThemWithTheirPoint() throws Exception {
    String oldId = createAddress("a", "192.0.2.1", 60);
    importZone("a 60 A 192.0.2.1");
    for (String id : List.of(oldId, createAddress("b", "192.0.2.1", 60))) {
      fetchJson("DELETE", recordsPath + "/" + id, "");
    }
    String query = "SELECT id FROM retained_record_ids WHERE generation = ?";
    assertThat(fixture.queryTexts(zone, query, zone.generation())).containsExactly(oldId);

    var cleaner = new GenerationCleaner(fixture.database.getShard(zone.id()), Duration.ofHours(1));
    while (cleaner.cleanBatch() > 0) {}
    assertThat(fixture.queryTexts(zone, query, zone.generation())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void filtersByTheCommentsOfManyRowsAndKeepsThoseOfOnePage(int absentRowCount) throws Exception {
    importZone("$GENERATE 1000-3499 h$ 60 A 192.0.2.1");
    List<String> ids = listMembers("id");
    patchRecords(ids.getFirst(), "'comment':'a'", ids.getLast(), "'comment':'ab','tags':['t:v']");
    fixture.queryTexts(
        zone,
        """
        INSERT INTO record_ids SELECT ?, 1, '', int4send(index), md5(index::text), '{}'
        FROM generate_series(1, ?) AS index RETURNING 1
        """,
        zone.id(),
        absentRowCount);

    JsonNode page = fetchJson("GET", recordsPath + "?comment.startswith=a&per_page=1&page=2", "");

    assertThat(page.findValuesAsText("id")).containsExactly(ids.getLast());
    assertThat(page.at("/result/0/comment").asText() + page.at("/result/0/tags"))
        .isEqualTo("ab[\"t:v\"]");
    assertThat(page.at("/result_info/total_count").asInt()).isEqualTo(2);
    assertThat(listMembers("id")).isEqualTo(ids);
  }

  @Test
  void keepsNoCommentOrTagOfTheRecordsThatAListScans() throws Exception {
    String id = createAddress("a", "192.0.2.1", 60);
    patchRecords(id, "'comment':'ticket','tags':['team:dns']");
    ZoneQueries zones = new ZoneQueries(fixture.database);
    DnsRecord record = new RecordReader(zones).findRecords(zone, List.of(id)).get(id);

    try (var snapshot = zones.openSnapshot(zone.domain())) {
      RecordScan scan = new RecordScan(snapshot, zone.id(), List.of(record), _ -> true);
      scan.readIdentities(MatchScanner.WHOLE_ZONE);

      assertThat(scan.listMatches())
          .map(match -> match.getIdentity().attributes())
          .singleElement()
          .asString()
          .doesNotContain("ticket", "team:dns");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 255})
  void listsALargeTypeBitmapInTheGenericForm(int windowCount) throws Exception {
    String windows =
        IntStream.rangeClosed(1, windowCount)
            .mapToObj(window -> "%02x20".formatted(window) + "ff".repeat(32))
            .collect(joining());
    String data = "\\# %d 00%s".formatted(1 + windows.length() / 2, windows);
    importZone("www 60 NSEC " + data);

    assertThat(listMembers("content").getFirst()).hasSameSizeAs(data).isEqualTo(data);
  }

  @Test
  void encodesAnRRsetOnceForTheLargestBatch() throws Exception {
    importZone(
        IntStream.range(0, 3500)
            .mapToObj(index -> "pool 300 A 10.0.%d.%d\n".formatted(index >> 8, index & 255))
            .collect(joining()));
    List<String> ids = listMembers("id");
    patchRecords(ids.stream().flatMap(id -> Stream.of(id, "'ttl':60")).toArray(String[]::new));
    assertThat(listMembers("ttl")).hasSize(3500).containsOnly("60");
    assertThat(listMembers("id")).isEqualTo(ids);

    List<Bytes> addresses =
        IntStream.range(0, 3500)
            .mapToObj(index -> Bytes.wrap(Ints.toByteArray((10 << 24) + index)))
            .toList();
    AtomicInteger putCount = new AtomicInteger();
    SortedMap<Integer, RRset> rrsets =
        new TreeMap<>(Map.of(Type.A, new RRset(Type.A, 300, addresses))) {
          @Override
          public RRset put(Integer type, RRset rrset) {
            putCount.incrementAndGet();
            return super.put(type, rrset);
          }
        };
    WriteRequest.EditNames batch = (WriteRequest.EditNames) lastRequest;
    putCount.set(0);
    batch.editor().editNames(zone, 0, Maps.toMap(batch.names(), _ -> rrsets));
    assertThat(putCount).hasValue(1);
  }

  /**
   * A PUT sends back the listed record with {@code members}. A refusal must contain {@code
   * expected}.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CAA 0 issue a.test  | PUT   | 'content':'0 issue b.test'            | 400 | conflicts
      CAA 0 issue "\\255" | PUT   | 'comment':'a'                         | 200 | 0 issue "\\255"
      CAA 0 issue "\\255" | PATCH | 'data':{'flags':128}                  | 200 | 128 issue "\\255"
      SRV 1 2 3 a.test.   | PATCH | 'priority':9,'data':{'port':4}        | 200 | 9 2 4 a.test.
      SRV 1 2 3 a.test.   | PATCH | 'data':{'priority':9}                 | 200 | 9 2 3 a.test.
      SRV 1 2 3 a.test.   | PATCH | 'priority':9,'data':{'priority':8}    | 400 | conflicts
      SRV 1 2 3 a.test.   | PUT   | 'priority':9                          | 400 | conflicts
      SRV 1 2 3 a.test.   | PATCH | 'content':'2 3 b.test','data':{}      | 200 | 1 2 3 b.test.
      SRV 1 2 3 a.test.   | PATCH | 'data':{'name':'other'}               | 400 | conflicts
      HTTPS 1 . alpn=h2   | PATCH | 'data':{'priority':2,'value':null}    | 200 | 2 . alpn=h2
      HTTPS 1 . alpn=h2   | PATCH | 'data':{'value':['port=1']}           | 400 | must be
      HTTPS 1 . alpn=h2   | PATCH | 'data':{'value':''}                   | 200 | 1 .
      HTTPS 1 . alpn=h2   | PATCH | 'priority':2                          | 200 | 2 . alpn=h2
      HTTPS 1 . alpn=h2   | PUT   | 'data':{'priority':2,'target':'.'}    | 200 | 2 .
      URI 1 2 "ftp://a"   | PATCH | 'priority':3                          | 200 | 3 2 "ftp://a"
      MX 10 a.test.       | PATCH | 'priority':20                         | 200 | 20 a.test.
      MX 10 a.test.       | PATCH | 'content':'20 b.test'                 | 200 | 20 b.test.
      MX 10 a.test.       | PATCH | 'content':'20 b.test','priority':30   | 400 | conflicts
      SRV 1 2 3 a.test.   | PATCH | 'data':{'port':1e400}                 | 400 | out of range
      TXT a               | PATCH | 'content':'\\ud800'                   | 400 | surrogate
      """)
  void storesOrRefusesEachMember(
      String stored, String method, String members, int status, String expected) throws Exception {
    importZone("www 60 " + stored);
    ObjectNode record = (ObjectNode) fetchJson("GET", recordsPath, "").at("/result/0");
    String patch = "{" + members + "}";
    String body =
        method.equals("PUT") ? record.setAll(WriteFixture.parseJson(patch)).toString() : patch;
    HttpResponse<String> response =
        sendRequest(method, recordsPath + "/" + record.get("id").asText(), body).join();
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    if (status == 200) {
      assertThat(listNativeRecords()).containsExactly(expected);
    } else {
      assertThat(response.body()).contains(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RECORDS?name=",
        "RECORDS?type",
        "RECORDS?content.contains=",
        "RECORDS?tag.absent=",
        "/client/v4/zones?name=",
        "/client/v4/zones?name=contains:",
        "/client/v4/zones?account.id=",
        "RRSETS?name=",
        "RRSETS?type="
      })
  void refusesAnEmptyFilter(String template) {
    String path =
        template.replace("RECORDS", recordsPath).replace("RRSETS", nativePath + "/rrsets");
    HttpResponse<String> response = sendRequest("GET", path, "").join();
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("empty");
  }

  @Test
  void keepsASemicolonInAFilterValue() throws Exception {
    for (String content : List.of("v=DMARC1", "v=DMARC1;")) {
      fetchJson(
          "POST", recordsPath, "{'name':'_dmarc','type':'TXT','content':'%s'}".formatted(content));
    }
    assertThat(
            fetchJson("GET", recordsPath + "?content=v%3DDMARC1;", "").findValuesAsText("content"))
        .containsExactly("v=DMARC1;");
  }

  @Test
  void acceptsEmptyParametersThatNeedNoValue() throws Exception {
    String id = createAddress("www", "192.0.2.1", 60);
    assertThat(
            fetchJson("GET", recordsPath + "?comment.absent&page=&order=", "")
                .findValuesAsText("id"))
        .containsExactly(id);
    assertThat(fetchJson("GET", recordsPath + "?comment.present", "").get("result")).isEmpty();
    assertThat(fetchJson("GET", nativePath + "/rrsets?cursor=&limit=", "").get("rrsets"))
        .hasSize(1);
  }

  @Test
  void checksIfMatch() throws Exception {
    String path = recordsPath + "/" + createAddress("www", "192.0.2.1", 60);
    assertThat(sendRequest("DELETE", path, "", "If-Match", "1").join().statusCode()).isEqualTo(412);
    assertThat(sendRequest("DELETE", path, "", "If-Match", "2").join().statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"file, b 60 A 192.0.2.2, 400", "file2, b 60 A 192.0.2.2, 400", "proxied, false, 200"})
  void ignoresNoPartOfAnImport(String partName, String value, int status) {
    String part = "--b\r\nContent-Disposition: form-data; name='%s'\r\n\r\n%s\r\n";
    String body =
        part.formatted("file", "a 60 A 192.0.2.1") + part.formatted(partName, value) + "--b--\r\n";
    HttpResponse<String> response =
        sendRequest(
                "POST",
                recordsPath + "/import",
                body,
                "Content-Type",
                "multipart/form-data; boundary=b")
            .join();
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
  }

  @Test
  void addressesEveryRRsetOfAnImportEvenIfItsRecordsExist() throws Exception {
    createAddress("existing", "192.0.2.1", 60);
    ImportJobStore jobs = new ImportJobStore(fixture.database);
    ImportJob job =
        requireNonNull(
            jobs.startJob(zone.id(), RetryGuard.generateRequestId(), null).orElseThrow().job());
    String body =
        "--b\r\nContent-Disposition: form-data; name='file'\r\n\r\n%s\r\n--b--\r\n"
            .formatted("existing 60 A 192.0.2.1\nnew 60 TXT a");

    HttpResponse<String> response =
        sendRequest(
                "POST",
                recordsPath + "/import",
                body,
                "Content-Type",
                "multipart/form-data; boundary=b")
            .join();

    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    assertThat(jobs.readEdits(job, job.startVersion(), Long.MAX_VALUE).getTypesByName().entries())
        .map(rrset -> zone.domain().resolve(rrset.getKey()) + " " + rrset.getValue())
        .containsExactly("existing." + zone.domain() + " 1", "new." + zone.domain() + " 16");
  }

  @Test
  void listsOtherZonesWhileTheListsOfOneAccountWait() throws Exception {
    importZone("www 60 A 192.0.2.1");
    String token = Secrets.generateToken();
    AccountStore accounts = new AccountStore(fixture.database);
    accounts.createAccount("alice");
    accounts.addCredential(
        new Credential(
            "id",
            "alice",
            Credential.Kind.TOKEN,
            Secrets.hashToken(token),
            "",
            Instant.now(),
            TokenScope.UNLIMITED));
    List<CompletableFuture<HttpResponse<String>>> lists = new ArrayList<>();
    try (Connection connection = fixture.database.getShard(zone.id()).getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand("SELECT FROM domains WHERE name = ? FOR UPDATE", zone.domain().toString())
          .execute(connection);
      IntStream.range(0, 16)
          .forEach(
              _ ->
                  lists.add(
                      sendRequest("GET", recordsPath, "", "Authorization", "Bearer " + token)));
      waitForLockWaiters(2);
      createZone();
      importZone("other 60 A 192.0.2.2");
      assertThat(listMembers("content")).containsExactly("192.0.2.2");
      assertThat(lists).noneMatch(CompletableFuture::isDone);
    }
    assertThat(lists).map(list -> list.join().statusCode()).containsOnly(200);
  }

  @Test
  void replacesTheServiceLabelsOfAnOwner() throws Exception {
    importZone("_sip._tcp 60 SRV 1 2 3 a.test.");
    JsonNode record = fetchJson("GET", recordsPath, "").at("/result/0");
    JsonNode reply =
        fetchJson(
            "PATCH",
            recordsPath + "/" + record.get("id").asText(),
            "{'data':{'service':'_sip','proto':'_udp'}}");
    assertThat(reply.at("/result/name").asText())
        .isEqualTo(record.get("name").asText().replace("_tcp", "_udp"));
  }

  @Test
  void restoresADeletedZoneWithTooManyRecordIdsOnlyWithoutThem() throws Exception {
    String id = createAddress("a", "192.0.2.1", 60);
    insertIdRows(RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT, 0);

    long successorId = rollBackWithoutRecordIds(deleteZone(zone.id()));

    recordsPath = "/client/v4/zones/%032x/dns_records".formatted(successorId);
    assertThat(listMembers("content")).containsExactly("192.0.2.1");
    assertThat(fixture.queryTexts(zone, "SELECT zone_id FROM record_ids WHERE id = ?", id))
        .containsExactly(Long.toString(zone.id()));
  }

  @Test
  void undoesAnImportWithTooManyRecordIdsOnlyWithoutThem() throws Exception {
    String id = createAddress("a", "192.0.2.1", 60);
    long version = importZone("a 60 A 192.0.2.1\n");
    fetchJson("DELETE", recordsPath + "/" + id, "");
    insertIdRows(RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT, version);

    rollBackWithoutRecordIds(version);

    assertThat(listNativeRecords()).containsExactly("192.0.2.1");
    assertThat(
            fixture.queryTexts(
                zone, "SELECT id FROM retained_record_ids WHERE generation = ?", zone.generation()))
        .isEmpty();
  }

  @Test
  void dropsMoreThan50000LaterCommentsInARollback() throws Exception {
    long version = importZone("; empty\n");
    insertIdRows(50_001, version);

    rollBack(nativePath, version);

    assertThat(fixture.queryTexts(zone, "SELECT id FROM record_ids WHERE zone_id = ?", zone.id()))
        .isEmpty();
  }

  /** While a restoration rewrites every id, it must refuse those of a large zone. */
  @Test
  @KnownBug("ops-9")
  void restoresADeletedZoneWithoutRewritingItsRecordIds() throws Exception {
    String id = createAddress("a", "192.0.2.1", 60);
    String findTransaction = "SELECT xmin FROM record_ids WHERE id = ?";
    List<String> transactionIds = fixture.queryTexts(zone, findTransaction, id);

    rollBack(nativePath, deleteZone(zone.id()));

    assertThat(fixture.queryTexts(zone, findTransaction, id)).isEqualTo(transactionIds);
  }

  @ParameterizedTest
  @CsvSource({"x, 1", "\\\\065, 1", "é, 2"})
  void splitsLongQuotedText(String character, int byteCount) throws Exception {
    String content = "\\'" + character.repeat(400 / byteCount) + "\\'";

    fetchJson("POST", recordsPath, "{'type':'TXT','name':'k','content':'%s'}".formatted(content));

    byte[] rdata = RdataCodec.parse(Type.TXT, listNativeRecords().getFirst()).array();
    assertThat(rdata).hasSize(402);
    assertThat(List.of(rdata[0] & 0xff, rdata[256] & 0xff)).containsExactly(255, 145);
  }

  @ParameterizedTest
  @CsvSource({
    "A 192.0.2.1, CNAME, b.test, 81053",
    "CNAME a.test., CNAME, b.test, 81053",
    "CNAME a.test., A, 192.0.2.1, 81054",
    "CNAME a.test., TXT, x, 81054",
    "CNAME a.test., CNAME, a.test, 81058"
  })
  void reportsCloudflaresCodeForAConflict(
      String stored, String type, String content, int expectedCode) throws Exception {
    importZone("a 60 " + stored);
    String body = "{'type':'%s','name':'a','content':'%s'}".formatted(type, content);

    for (HttpResponse<String> response :
        List.of(
            sendRequest("POST", recordsPath, body).join(),
            sendRequest("POST", recordsPath + "/batch", "{'posts':[" + body + "]}").join())) {
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("\"code\":" + expectedCode);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "order=created_on, cab",
    "order=modified_on&direction=desc, bac",
    "tag=x:1&tag=y:1, b",
    "tag_match=any&tag=x:1&tag=y:1, ab",
    "tag_match=any&tag=x:2&tag.present=y, bc",
    "match=any&tag=x:1&tag=y:1&content=192.0.2.3, bc",
    "match=any&type=A&search=192.0.2.3, c",
    "cursor=&include_shadow_metadata=True, abc"
  })
  void selectsAndOrdersRecords(String query, String expectedNames) throws Exception {
    for (String members :
        List.of(
            "'name':'c','content':'192.0.2.3','tags':['x:2']",
            "'name':'a','content':'192.0.2.1','tags':['x:1']",
            "'name':'b','content':'192.0.2.2','tags':['x:1','y:1']")) {
      fetchJson("POST", recordsPath, "{'type':'A'," + members + "}");
    }

    assertThat(String.join("", listLabels(query))).isEqualTo(expectedNames);
  }

  @Test
  void pagesByCursor() throws Exception {
    importZone("$GENERATE 1-5 h$ 60 A 192.0.2.1");
    List<String> names = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = fetchJson("GET", recordsPath + "?per_page=2&cursor=" + cursor, "");
      names.addAll(page.findValuesAsText("name"));
      cursor = page.at("/result_info/cursor").asText();
    } while (!cursor.isEmpty());

    assertThat(names).hasSize(5).isEqualTo(listMembers("name"));
  }

  @Test
  void reportsShadowedRecordsAndGlue() throws Exception {
    importZone(
        "$TTL 60\nsub NS n1.sub\na.sub NS n2.a.sub\nn2.a.sub A 192.0.2.1\nn1.sub A 192.0.2.1\nwww A 192.0.2.1");

    JsonNode records =
        fetchJson("GET", recordsPath + "?include_shadow_metadata=true", "").get("result");

    String outerId = records.at("/0/id").asText();
    assertThat(records.findValues("meta"))
        .map(
            meta ->
                meta.toString()
                    .replace(outerId, "SUB")
                    .replace(records.at("/1/id").asText(), "A")
                    .replace("\"", ""))
        .containsExactly(
            "{shadowed_records_count:3}",
            "{shadowed_by:[SUB],shadowed_records_count:1}",
            "{shadowed_by:[A,SUB],is_glue:true,dead_glue:true}",
            "{shadowed_by:[SUB],is_glue:true}",
            "{}");
    assertThat(listLabels("include_shadow_metadata=true&shadowed_by_name=sub"))
        .containsExactly("a", "n2", "n1");
    assertThat(listLabels("shadowing_name=n2.a.sub")).containsExactly("sub", "a");
    assertThat(
            fetchJson(
                    "POST",
                    recordsPath + "?include_shadow_metadata=true",
                    "{'type':'TXT','name':'sub','content':'x'}")
                .at("/result/meta/shadowed_by/0")
                .asText())
        .isEqualTo(outerId);
  }

  @Test
  void listsAZoneOfMoreThan50000Records() throws Exception {
    importZone("$TTL 60\n$GENERATE 100001-160000 h$ A 192.0.2.1\none-more TXT x");

    assertThat(listLabels("type=TXT")).containsExactly("one-more");
    assertThat(listLabels("per_page=3&page=20001")).containsExactly("one-more");
    assertThat(listLabels("per_page=3&page=20002")).isEmpty();
    assertThat(listLabels("per_page=2&direction=desc")).containsExactly("one-more", "h160000");
    // This page straddles the end of the first sorted window.
    assertThat(listLabels("order=name&per_page=3&page=16667"))
        .containsExactly("h149999", "h150000", "h150001");
    createAddress("a", "192.0.2.1", 60);
    createAddress("h150000x", "192.0.2.1", 60);
    assertThat(listLabels("order=name&per_page=4&page=12501"))
        .containsExactly("h150000", "h150000x", "h150001", "h150002");
    assertThat(listLabels("order=type&direction=desc&per_page=2"))
        .containsExactly("one-more", "h160000");
    assertThat(listLabels("order=name&per_page=2")).containsExactly("a", "h100001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&type=A", "&comment.absent", "&order=name"})
  void pagesFollowEditsAndImports(String filter) throws Exception {
    importZone("$GENERATE 1000-2999 h$ 60 A 192.0.2.1");
    TreeSet<String> expected = new TreeSet<>();
    IntStream.range(1000, 3000).forEach(index -> expected.add("h" + index));
    Random random = new Random(1);
    for (int step = 0; step < 30; step++) {
      int page = 1 + random.nextInt(20);
      JsonNode response = fetchJson("GET", recordsPath + "?page=" + page + filter, "");
      assertThat(response.at("/result_info/total_count").asInt()).isEqualTo(expected.size());
      List<String> labels = extractLabels(response);
      assertThat(labels).isEqualTo(expected.stream().skip(100L * (page - 1)).limit(100).toList());

      fetchJson("DELETE", recordsPath + "/" + response.at("/result/0/id").asText(), "");
      expected.remove(labels.getFirst());
      if (filter.contains("comment")) {
        patchRecords(response.at("/result/1/id").asText(), "'comment':'x'");
        expected.remove(labels.get(1));
      }
      for (int index = 0; index < 3; index++) {
        String name = "h%dx%02d%d".formatted(1000 + random.nextInt(2000), step, index);
        createAddress(name, "192.0.2.1", 60);
        expected.add(name);
      }
    }
    importZone("$GENERATE 1000-1999 i$ 60 A 192.0.2.1");
    assertThat(listLabels("per_page=1&page=1000" + filter)).containsExactly("i1999");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&order=name"})
  void laterPagesDoNotReadTheRestOfTheZone(String order) throws Exception {
    importZone("$GENERATE 1000-2999 h$ 60 A 192.0.2.1");
    assertThat(listLabels("per_page=1" + order)).containsExactly("h1000");
    // Without a version, only a scan of the zone could notice these rows.
    fixture.queryTexts(
        zone,
        "DELETE FROM rrsets WHERE generation = (SELECT generation FROM zones WHERE id = ?) AND name_key >= 'h25'::bytea RETURNING 1",
        zone.id());
    createAddress("h1000x", "192.0.2.1", 60);

    JsonNode response = fetchJson("GET", recordsPath + "?per_page=1&page=2" + order, "");

    assertThat(extractLabels(response)).containsExactly("h1000x");
    assertThat(response.at("/result_info/total_count").asInt()).isEqualTo(2001);
  }

  private List<String> listLabels(String query) throws Exception {
    return extractLabels(fetchJson("GET", recordsPath + "?" + query, ""));
  }

  /** Returns the first label of each record's name. */
  private static List<String> extractLabels(JsonNode response) {
    return response.findValuesAsText("name").stream()
        .map(name -> name.substring(0, name.indexOf('.')))
        .toList();
  }

  /** Expects a refusal first. Returns the id of the resulting zone. */
  private long rollBackWithoutRecordIds(long version) throws Exception {
    String path = nativePath + "/rollback";
    HttpResponse<String> refusal =
        sendRequest("POST", path, "{'version':%d}".formatted(version)).join();
    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains("--skip-record-ids");
    return fetchJson("POST", path, "{'version':%d,'skip_record_ids':true}".formatted(version))
        .get("id")
        .asLong();
  }

  private void insertIdRows(int rowCount, long writtenVersion) throws Exception {
    for (int start = 0; start < rowCount; start += 20_000) {
      fixture.queryTexts(
          zone,
          """
          INSERT INTO record_ids (zone_id, type, name_key, rdata_hash, id, attributes, written_version)
          SELECT ?, 1, int4send(n), '', concat_ws('-', ?::bigint, n), '', ? FROM generate_series(?::int, ?::int) AS n
          """,
          zone.id(),
          zone.id(),
          writtenVersion,
          start,
          Math.min(start + 20_000, rowCount) - 1);
    }
  }

  private void waitForLockWaiters(int count) {
    String sql =
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> fixture.queryTexts(zone, sql).size() >= count);
  }

  private void interleaveRequests(
      Callable<JsonNode> concurrentRequest, String method, String id, String body)
      throws Exception {
    FutureTask<JsonNode> task = new FutureTask<>(concurrentRequest);
    CONCURRENT_TASKS.add(task);
    fetchJson(method, recordsPath + "/" + id, body);
    task.get(60, SECONDS);
  }

  private String createAddress(String name, String address, int ttl) throws Exception {
    String body = "{'name':'%s','type':'A','content':'%s','ttl':%d}".formatted(name, address, ttl);
    return fetchJson("POST", recordsPath, body).at("/result/id").asText();
  }

  /** Sends one batch. The arguments alternate between an id and the members of its patch. */
  private JsonNode patchRecords(String... arguments) throws Exception {
    String patches =
        IntStream.range(0, arguments.length / 2)
            .mapToObj(
                index -> "{'id':'%s',%s}".formatted(arguments[2 * index], arguments[2 * index + 1]))
            .collect(joining(","));
    return fetchJson("POST", recordsPath + "/batch", "{'patches':[%s]}".formatted(patches));
  }

  /** Also changes a setting, because an import that changes nothing makes no rollback point. */
  private long importZone(String file) throws Exception {
    String soa = "\n@ 60 SOA ns.test. admin.test. 0 %d 2 3 4\n".formatted(++importCount);
    return fetchJson(
            "PUT", nativePath + "/zonefile?allow_mass_deletion=true&apex=import", file + soa)
        .get("version")
        .asLong();
  }

  private static JsonNode rollBack(String zonePath, long version) throws Exception {
    return fetchJson("POST", zonePath + "/rollback", "{'version':%d}".formatted(version));
  }

  private static long deleteZone(long zoneId) throws Exception {
    return fixture.execute(new WriteRequest.DeleteZone(new ZoneTarget(zoneId, null))).getVersion();
  }

  private JsonNode listRecords() throws Exception {
    return fetchJson("GET", recordsPath + "?order=name", "").get("result");
  }

  private List<String> listMembers(String name) throws Exception {
    return fetchJson("GET", recordsPath + "?per_page=5000", "").findValuesAsText(name);
  }

  private List<String> listNativeRecords() throws Exception {
    return fetchJson("GET", nativePath + "/rrsets", "").findValues("records").stream()
        .flatMap(JsonNode::valueStream)
        .map(JsonNode::asText)
        .toList();
  }

  private static JsonNode fetchJson(String method, String path, String body) throws Exception {
    HttpResponse<String> response = sendRequest(method, path, body).join();
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return new ObjectMapper().readTree(response.body());
  }

  private static CompletableFuture<HttpResponse<String>> sendRequest(
      String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
            .timeout(Duration.ofSeconds(60))
            .header("Authorization", "Bearer " + TOKEN.value())
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    for (int index = 0; index < headers.length; index += 2) {
      request.setHeader(headers[index], headers[index + 1]);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
