package io.sablewire.checker.workload;

import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Operation.CreateZone;
import io.sablewire.checker.history.Operation.DeleteZone;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RebuildZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Operation.Route;
import io.sablewire.checker.history.Operation.UpdateSettings;
import io.sablewire.checker.history.Operation.UpdateStatus;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.model.DomainModel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Draws random writes. Most values are unique, so that a read identifies the write. */
public final class OperationGenerator {
  /** The names of a small domain that hold nothing but TXT records and have no descendants. */
  static final List<String> TEXT_NAMES =
      List.of("first", "m.second", "third", "n1", "n2", "n3", DomainModel.WILDCARD_NAME);

  private final AtomicLong lastId = new AtomicLong();

  public static <T> T pickElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns any kind of write for a small domain. */
  Operation createOperation(RandomGenerator random, Domain domain) {
    List<Long> zoneIds = domain.zoneIds.stream().sorted().toList();
    int percentile = random.nextInt(100);
    if (zoneIds.isEmpty() || percentile < 2) {
      return new CreateZone(
          "checker-" + random.nextInt(3),
          pickElement(random, List.of("active", "active", "pending")));
    }
    long zoneId = pickElement(random, zoneIds);
    if (percentile < 4) {
      return new DeleteZone(zoneId);
    } else if (percentile < 9) {
      List<String> statuses =
          List.of("active", "active", "active", "active", "suspended", "pending");
      return new UpdateStatus(zoneId, pickElement(random, statuses));
    } else if (percentile < 10) {
      return random.nextBoolean() ? createImport(zoneId, 5) : new RebuildZone(zoneId);
    } else if (percentile < 22) {
      return createSettingsUpdate(random, zoneId);
    } else if (percentile < 50) {
      String text = "v" + lastId.incrementAndGet();
      return createEdit(
          zoneId, RRset.ATOMIC_NAMES.stream().map(name -> RRset.createText(name, text)).toList());
    } else if (percentile < 80) {
      return createTextEdit(
          random, zoneId, TEXT_NAMES.subList(RRset.ATOMIC_NAMES.size(), TEXT_NAMES.size()));
    }
    return createEdit(zoneId, List.of(createOtherRRset(random, domain)));
  }

  /** Returns an import of {@code nameCount} names, or any write that a small domain gets. */
  Operation createOperationOrImport(RandomGenerator random, Domain domain, int nameCount) {
    List<Long> zoneIds = domain.zoneIds.stream().sorted().toList();
    return zoneIds.isEmpty() || random.nextInt(5) > 0
        ? createOperation(random, domain)
        : createImport(pickElement(random, zoneIds), nameCount);
  }

  /** Replaces or deletes one of {@code names}. Repeated values cover the sequence a, b, a. */
  EditRecords createTextEdit(RandomGenerator random, long zoneId, List<String> names) {
    String name = pickElement(random, names);
    RRset rrset =
        switch (random.nextInt(8)) {
          case 0 -> RRset.createDeletion(name, "TXT");
          case 1, 2 -> RRset.createText(name, "repeated");
          default -> RRset.createText(name, "v" + lastId.incrementAndGet());
        };
    return createEdit(zoneId, List.of(rrset));
  }

  /** Writes one or two RRsets of two types, or settings: what a concurrent import must keep. */
  Operation createKeptEdit(RandomGenerator random, long zoneId, List<String> names) {
    int choice = random.nextInt(8);
    if (choice < 2) {
      return createSettingsUpdate(random, zoneId);
    }
    EditRecords textEdit = createTextEdit(random, zoneId, names);
    if (choice < 6) {
      return textEdit;
    }
    String name = pickElement(random, names);
    RRset address =
        random.nextInt(4) == 0
            ? RRset.createDeletion(name, "A")
            : new RRset(name, "A", 300, List.of("192.0.2." + random.nextInt(256)));
    return createEdit(
        zoneId, choice == 6 ? List.of(address) : List.of(address, textEdit.rrsets().getFirst()));
  }

  /**
   * Returns a rollback or an import for a domain whose only zone is never deleted. The import's
   * file equals the previous one, or differs from it in few names or in all.
   */
  Operation createImportOrRollback(RandomGenerator random, Domain domain, int nameCount) {
    long zoneId = domain.firstZoneId;
    long undoneVersion = domain.lastImportVersion;
    ImportZone previous = domain.lastImport;
    int choice = random.nextInt(12);
    if (undoneVersion > 0 && choice < 3) {
      return new RollBackZone(zoneId, undoneVersion);
    } else if (previous != null && choice == 3) {
      return previous;
    }
    long importId = lastId.incrementAndGet();
    long baseId = previous != null && choice < 7 ? previous.baseId() : importId;
    return new ImportZone(zoneId, importId, baseId, nameCount, random.nextBoolean(), null);
  }

  private ImportZone createImport(long zoneId, int nameCount) {
    long importId = lastId.incrementAndGet();
    return new ImportZone(zoneId, importId, importId, nameCount, false, null);
  }

  UpdateSettings createSettingsUpdate(RandomGenerator random, long zoneId) {
    int number = random.nextInt(1, 1000);
    String server = "ns" + number + ".checker.test.";
    Map<String, Object> settings =
        switch (random.nextInt(8)) {
          case 0, 1 -> Map.of("min_ttl", number);
          case 2 -> Map.of("flatten_cnames", number % 2 == 0);
          case 3 -> Map.of("nameservers", List.of(server, "a.checker.test."), "ns_ttl", number);
          case 4 -> Map.of("soa_minimum", number, "soa_mname", server);
          case 5 -> Map.of("soa_ttl", number, "soa_refresh", number + 1);
          case 6 -> Map.of("soa_rname", server, "soa_retry", number, "soa_expire", number + 2);
          default -> Map.of("description", "d" + number);
        };
    Route route = random.nextInt(6) > 0 ? Route.HTTP : pickElement(random, List.of(Route.values()));
    return new UpdateSettings(zoneId, settings, route);
  }

  /** Returns an RRset that changes the apex or the zone metadata, or has several records. */
  private static RRset createOtherRRset(RandomGenerator random, Domain domain) {
    int ttl = random.nextInt(1, 900);
    List<String> addresses = List.of("198.51.100." + ttl % 256, "192.0.2." + ttl % 7);
    RRset rrset =
        switch (random.nextInt(6)) {
          case 0 -> new RRset("", "A", ttl, addresses);
          case 1 -> new RRset("host", "A", ttl, addresses);
          case 2 -> RRset.createText("host", "t" + ttl);
          case 3 -> new RRset("child", "NS", ttl, List.of("ns.checker.test."));
          case 4 -> new RRset("subtree", "DNAME", ttl, List.of("target.checker.test."));
          default -> new RRset("www", "CNAME", ttl, List.of("host." + domain.name));
        };
    return random.nextInt(3) == 0 ? RRset.createDeletion(rrset.name(), rrset.type()) : rrset;
  }

  private EditRecords createEdit(long zoneId, List<RRset> rrsets) {
    return new EditRecords(zoneId, "w" + lastId.incrementAndGet(), rrsets);
  }
}
