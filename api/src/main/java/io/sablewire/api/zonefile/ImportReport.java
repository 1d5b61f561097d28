package io.sablewire.api.zonefile;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.AliasPolicy;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Serials;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.rdata.RdataCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.xbill.DNS.Type;

/** What an import finds besides the stored records, in bounded memory. Thread-safe. */
final class ImportReport {
  static final int MAX_WARNING_COUNT = 100;
  static final int MAX_GENERATED_RECORD_COUNT = 10_000_000;

  private static final String CLOUDFLARE_PLACEHOLDER_SUFFIX = "your\\@nameserver.";

  /** An apex SOA, NS or DS record that was not imported. */
  record SkippedRecord(long line, String name, String type, String data, String reason) {}

  record Warning(long line, String message) {}

  private final DnsName domain;
  private final boolean importsApex;
  private final boolean allowsLossy;
  private final Map<WarningCause, TreeMap<Long, String>> warningsByCause =
      new EnumMap<>(WarningCause.class);
  private final List<SkippedRecord> skipped = new ArrayList<>();
  private final ObjectNode settings = JsonNodeFactory.instance.objectNode();
  private volatile boolean isCloudflareFile;
  private volatile boolean isTransfer;
  private volatile boolean hasAlias;
  private boolean hasSoaSignature;
  private volatile long firstSignatureLine = Long.MAX_VALUE;
  private long warningCount;
  private long generatedRecordCount;
  private long firstOutOfZoneLine = Long.MAX_VALUE;

  ImportReport(DnsName domain, boolean importsApex) {
    this(domain, importsApex, /* allowsLossy= */ false);
  }

  ImportReport(DnsName domain, boolean importsApex, boolean allowsLossy) {
    this.domain = domain;
    this.importsApex = importsApex;
    this.allowsLossy = allowsLossy;
  }

  /** Returns a report with the findings so far, for a step that may be repeated. */
  synchronized ImportReport copy() {
    ImportReport copy = new ImportReport(domain, importsApex, allowsLossy);
    warningsByCause.forEach(
        (cause, lines) -> copy.warningsByCause.put(cause, new TreeMap<>(lines)));
    copy.skipped.addAll(skipped);
    copy.settings.setAll(settings.deepCopy());
    copy.isCloudflareFile = isCloudflareFile;
    copy.isTransfer = isTransfer;
    copy.firstSignatureLine = firstSignatureLine;
    copy.warningCount = warningCount;
    return copy;
  }

  /** Returns whether the RRset is a setting or belongs in the parent zone, and is not stored. */
  static boolean isUnstored(NameKey name, int type) {
    return name.isApex() && (type == Type.SOA || type == Type.NS || type == Type.DS);
  }

  /** A primary may be in the middle of signing its zone, so its records are stored as they are. */
  void markTransfer() {
    isTransfer = true;
  }

  /** Returns whether the zone's own signatures are stored. Otherwise they are a lossy input. */
  boolean keepsSignatures() {
    return importsApex && !allowsLossy;
  }

  /** Notes a signature of the zone in a file. */
  void addSignatureLine(long line, boolean coversSoa) {
    if (coversSoa || line < firstSignatureLine) {
      synchronized (this) {
        hasSoaSignature |= coversSoa;
        firstSignatureLine = Math.min(firstSignatureLine, line);
      }
    }
  }

  /** Returns whether a sorted file has signatures of the zone. */
  boolean isSignedFile() {
    return firstSignatureLine != Long.MAX_VALUE;
  }

  /** Makes the zone presigned if the stored records of its {@code apex} say so. */
  synchronized void addSignedApex(NameRecords apex) {
    if (!keepsSignatures() || !DnssecRules.checkSignedApex(apex)) {
      return;
    }
    if (!isTransfer
        && (!settings.has(Setting.SOA_SERIAL.toString())
            || !settings.has(Setting.NAMESERVERS.toString())
            || apex.listRdata(Type.DNSKEY).isEmpty()
            || (apex.listRdata(Type.NSEC).isEmpty()
                && DnssecRules.findNsec3Parameters(apex) == null))) {
      throw createPartlySignedError();
    }
    settings.put(Setting.PRESIGNED.toString(), true);
  }

  private ZoneFileException createPartlySignedError() {
    return new ZoneFileException(
        firstSignatureLine,
        "the zone has signatures, but its apex lacks one of SOA, NS, DNSKEY, an RRSIG of the SOA, and NSEC or NSEC3PARAM. Sign it again, or import it unsigned with ?allow_lossy=true (--allow-lossy)");
  }

  /** Warns if the file's signatures replace the zone's without a newer serial, which is signed. */
  synchronized void checkSignedSerial(ZoneSettings zoneSettings) {
    if (!isSignedFile() || !DnssecRules.isPresigned(zoneSettings)) {
      return;
    }
    long serial = settings.path(Setting.SOA_SERIAL.toString()).asLong();
    long zoneSerial = zoneSettings.getValue(Setting.SOA_SERIAL, Setting.Input.NONE).longValue();
    if (!Serials.isNewer(serial, zoneSerial)) {
      addWarning(
          WarningCause.UNCHANGED_SERIAL,
          firstSignatureLine,
          () ->
              "the signed serial=%d is not newer than the zone's serial=%d, so secondaries keep their old signatures until those expire: sign with a higher serial"
                  .formatted(serial, zoneSerial));
    }
  }

  void markAlias() {
    hasAlias = true;
  }

  /** Refuses records that would stop the transfers to the secondaries in {@code zoneSettings}. */
  void checkNotifyTargets(ZoneSettings zoneSettings) {
    if (hasAlias && !zoneSettings.getValue(Setting.NOTIFY_TARGETS, Setting.Input.NONE).isEmpty()) {
      throw new InvalidInputException(
          "The file has an ALIAS, but the zone has notify_targets, and a zone with an ALIAS cannot be transferred");
    }
  }

  /**
   * Lets the commit repeat {@link #checkNotifyTargets}, since the setting may change until then.
   */
  ObjectNode createCommitPatch() {
    return hasAlias
        ? getSettings().deepCopy().put(AliasPolicy.HAS_ALIAS_MEMBER, true)
        : getSettings();
  }

  void markCloudflareFile() {
    isCloudflareFile = true;
  }

  boolean isCloudflareFile() {
    return isCloudflareFile;
  }

  /**
   * Keeps one warning of {@code cause} for each of its lowest lines. A lossy cause is an error,
   * unless the import allows it.
   */
  synchronized void addWarning(WarningCause cause, long line, Supplier<String> message) {
    if (cause.isLossy() && !allowsLossy) {
      throw new ZoneFileException(
          line,
          message.get()
              + ". Correct the line, or accept this with ?allow_lossy=true (--allow-lossy)");
    }
    TreeMap<Long, String> warningsByLine =
        warningsByCause.computeIfAbsent(cause, _ -> new TreeMap<>());
    warningCount++;
    if (warningsByLine.size() < MAX_WARNING_COUNT || line < warningsByLine.lastKey()) {
      warningsByLine.computeIfAbsent(line, _ -> message.get());
      if (warningsByLine.size() > MAX_WARNING_COUNT) {
        warningsByLine.pollLastEntry();
      }
    }
  }

  synchronized void addOutOfZoneRecord(long line, DnsName owner) {
    firstOutOfZoneLine = Math.min(firstOutOfZoneLine, line);
    addWarning(
        WarningCause.OUT_OF_ZONE,
        line,
        () -> "%s is outside the zone %s and was ignored".formatted(owner, domain));
  }

  /** Refuses another zone's file, which would delete every record, and a partly signed one. */
  synchronized void checkZoneMatches(long inZoneRecordCount) {
    if (isSignedFile() && !hasSoaSignature) {
      throw createPartlySignedError();
    }
    if (inZoneRecordCount == 0 && firstOutOfZoneLine != Long.MAX_VALUE) {
      throw new ZoneFileException(
          firstOutOfZoneLine, "this record and all others are outside the zone " + domain);
    }
  }

  synchronized void countGeneratedRecords(int recordCount) {
    generatedRecordCount += recordCount;
    if (generatedRecordCount > MAX_GENERATED_RECORD_COUNT) {
      throw new InvalidInputException(
          "$GENERATE may create at most %d records in one file"
              .formatted(MAX_GENERATED_RECORD_COUNT));
    }
  }

  /** Turns an unstored apex RRset into settings, or reports its distinct {@code records}. */
  synchronized void addApexRRset(RRset rrset, List<ParsedRecord> records) {
    int type = rrset.type();
    if (type == Type.SOA && records.size() > 1) {
      throw new InvalidInputException(
          "The zone already has another SOA record, on line " + records.getFirst().getLine());
    }
    List<String> texts = records.stream().map(r -> RdataCodec.format(type, r.getRdata())).toList();
    if (importsApex && type != Type.DS) {
      if (type == Type.NS && texts.getFirst().endsWith(CLOUDFLARE_PLACEHOLDER_SUFFIX)) {
        throw new ZoneFileException(
            records.getFirst().getLine(),
            "The nameserver %s is Cloudflare's placeholder; replace it, or omit ?apex=import"
                .formatted(texts.getFirst()));
      }
      ObjectNode patch =
          type == Type.SOA
              ? convertSoa(rrset.ttl(), texts.getFirst())
              : convertNs(rrset.ttl(), texts);
      settings.setAll(ZoneSettings.validatePatch(patch));
      return;
    }
    for (int i = 0; i < records.size(); i++) {
      skipped.add(
          new SkippedRecord(
              records.get(i).getLine(),
              domain.toString(),
              RecordTypes.formatType(type),
              texts.get(i),
              type == Type.DS
                  ? "DS records of the apex belong in the parent zone"
                  : "the apex SOA and NS records are zone settings; ?apex=import imports them"));
    }
  }

  static ObjectNode convertSoa(int ttl, String text) {
    String[] fields = text.split(" ", -1);
    return JsonNodeFactory.instance
        .objectNode()
        .put(Setting.SOA_TTL.toString(), ttl)
        .put(Setting.SOA_MNAME.toString(), fields[0])
        .put(Setting.SOA_RNAME.toString(), fields[1])
        .put(Setting.SOA_SERIAL.toString(), Long.parseLong(fields[2]))
        .put(Setting.SOA_REFRESH.toString(), Long.parseLong(fields[3]))
        .put(Setting.SOA_RETRY.toString(), Long.parseLong(fields[4]))
        .put(Setting.SOA_EXPIRE.toString(), Long.parseLong(fields[5]))
        .put(Setting.SOA_MINIMUM.toString(), Long.parseLong(fields[6]));
  }

  static ObjectNode convertNs(int ttl, List<String> nameservers) {
    ObjectNode patch = JsonNodeFactory.instance.objectNode().put(Setting.NS_TTL.toString(), ttl);
    nameservers.forEach(patch.putArray(Setting.NAMESERVERS.toString())::add);
    return patch;
  }

  synchronized void addSettings(ObjectNode patch) {
    settings.setAll(patch);
  }

  synchronized ObjectNode getSettings() {
    return settings.deepCopy();
  }

  synchronized List<SkippedRecord> getSkippedRecords() {
    return List.copyOf(skipped);
  }

  synchronized long getWarningCount() {
    return warningCount;
  }

  synchronized List<Warning> getWarnings() {
    return warningsByCause.values().stream()
        .flatMap(warningsByLine -> warningsByLine.entrySet().stream())
        .map(entry -> new Warning(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(Warning::line))
        .toList();
  }
}
