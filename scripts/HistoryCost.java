import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.outbox.OutboxSession;

// Prints the CPU time and WAL bytes per edit of the write path and of the expiry of changes, on a
// PostgreSQL server of its own. Run it with the test class path of the module api:
//   java -cp CLASS_PATH scripts/HistoryCost.java ZONE_COUNT EDIT_COUNT RDATA_BYTES
// journal/zone-history.md says how to get the figures without the history.

static final int NAMES_PER_ZONE = 4;
static final int WRITES_IN_FLIGHT = 64;

WriteFixture writes;
final List<Zone> zones = new ArrayList<>();
final Random random = new Random(1);

void main(String[] arguments) throws Exception {
  int zoneCount = Integer.parseInt(arguments[0]);
  int editCount = Integer.parseInt(arguments[1]);
  int rdataBytes = Integer.parseInt(arguments[2]);
  TestPostgres.getShared().execute("ALTER SYSTEM SET autovacuum = off");
  TestPostgres.getShared().execute("SELECT pg_reload_conf()");
  writes = new WriteFixture(TestPostgres.openDatabase(1));
  try (var threads = Executors.newFixedThreadPool(WRITES_IN_FLIGHT)) {
    List<Callable<Zone>> creations = new ArrayList<>();
    IntStream.range(0, zoneCount)
        .forEach(index -> creations.add(() -> writes.createZone("customer-" + index + ".test")));
    threads.invokeAll(creations).forEach(zone -> zones.add(zone.resultNow()));
  }
  sendEdits(editCount, rdataBytes);
  expireChanges();
  TestPostgres.getShared().execute("CHECKPOINT");
  long blockBytes = readBlockBytes();
  measurePhase("write", editCount, () -> sendEdits(editCount, rdataBytes));
  measurePhase("expiry", editCount, this::expireChanges);
  IO.println("archive bytes=%d".formatted((readBlockBytes() - blockBytes) / editCount));
  System.exit(0);
}

Void sendEdits(int editCount, int rdataBytes) throws InterruptedException {
  Actor actor =
      new Actor("0123456789abcdef", InetAddress.ofLiteral("192.0.2.1"), Actor.Interface.HTTP);
  CredentialCheck credential = CredentialCheck.NONE.withActor(actor);
  Semaphore permits = new Semaphore(WRITES_IN_FLIGHT);
  for (int i = 0; i < editCount; i++) {
    Zone zone = zones.get(random.nextInt(zones.size()));
    byte[] rdata = new byte[rdataBytes];
    random.nextBytes(rdata);
    RRset rrset = new RRset(rdataBytes == 4 ? 1 : 65_280, 300, List.of(Bytes.wrap(rdata)));
    DnsName name = DnsName.parse("host" + random.nextInt(NAMES_PER_ZONE) + "." + zone.domain());
    RetryGuard guard =
        new RetryGuard(RetryGuard.generateRequestId(), RetryGuard.NO_DEADLINE, null, credential);
    permits.acquire();
    writes.events.clear();
    writes
        .writer
        .submit(
            new WriteRequest.PatchRRsets(
                new ZoneTarget(zone.id(), null).withGuard(guard),
                List.of(new WriteRequest.RRsetPatch(name, rrset.type(), rrset))))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                error.printStackTrace();
                System.exit(1);
              }
              permits.release();
            });
  }
  permits.acquire(WRITES_IN_FLIGHT);
  return null;
}

Void expireChanges() throws Exception {
  try (OutboxSession outbox = new OutboxSession(writes.database.getShard(0))) {
    long nextId = 0;
    do {
      nextId = outbox.expireChanges(nextId, outbox.readSnapshot(), Duration.ZERO);
    } while (nextId != 0);
  }
  return null;
}

void measurePhase(String name, int editCount, Callable<Void> phase) throws Exception {
  long[] before = readCounters();
  phase.call();
  long[] after = readCounters();
  IO.println(
      "%s wal_bytes=%d api_cpu_us=%.1f database_cpu_us=%.1f"
          .formatted(
              name,
              (after[0] - before[0]) / editCount,
              (after[1] - before[1]) / 1000.0 / editCount,
              (after[2] - before[2]) / 1000.0 / editCount));
}

long[] readCounters() throws Exception {
  long postmasterPid =
      queryNumber("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)");
  return new long[] {
    queryNumber("SELECT pg_current_wal_insert_lsn() - '0/0'"),
    readCpuNanos(ProcessHandle.current()),
    ProcessHandle.of(postmasterPid).orElseThrow().children().mapToLong(this::readCpuNanos).sum()
  };
}

long readCpuNanos(ProcessHandle process) {
  return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
}

long readBlockBytes() throws Exception {
  return queryNumber(
      "SELECT sum(pg_total_relation_size(('history_blocks_' || slot)::regclass)) FROM generate_series(0, 7) AS slot");
}

long queryNumber(String sql) throws Exception {
  return Long.parseLong(writes.queryTexts(zones.getFirst(), sql).getFirst());
}
