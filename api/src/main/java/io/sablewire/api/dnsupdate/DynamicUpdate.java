package io.sablewire.api.dnsupdate;

import com.google.common.collect.Maps;
import io.sablewire.api.write.SingleUseEditor;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.write.SignedUpdates;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIGRecord;
import org.xbill.DNS.Type;

/** One UPDATE message as an edit that the write path runs under the domain lock. */
final class DynamicUpdate implements SingleUseEditor {
  static final String CHANGED_COPY_REASON =
      "A copy of this message was applied and its names have changed since; sign it again";

  /** How far the database's clock may be ahead of the signer's. */
  private static final Duration MAX_CLOCK_OFFSET = Duration.ofHours(1);

  private final DnsName domain;
  private final int messageBytes;
  private final SignedUpdates.Signature signature;
  private final Set<DnsName> names = new HashSet<>();
  private final Prerequisites prerequisites;
  private final List<UpdateRecord> updates;

  /** The updates that the last execution did not ignore. */
  private final List<UpdateRecord> appliedUpdates = new ArrayList<>();

  /** Runs the checks that need no zone data (RFC 2136 sections 3.1 and 3.4.1). */
  DynamicUpdate(Message message) {
    if (message.getQuestion().getType() != Type.SOA) {
      throw new RcodeException(Rcode.FORMERR, "The zone section must have type SOA");
    }
    domain = DnsName.fromName(message.getQuestion().getName());
    messageBytes = message.numBytes();
    signature = readSignature(message);
    prerequisites = new Prerequisites(parseSection(message, Section.PREREQ));
    updates = parseSection(message, Section.UPDATE);
  }

  DnsName getDomain() {
    return domain;
  }

  /** A message with only prerequisites is a dry run, which takes no version. */
  WriteRequest createRequest(ZoneTarget target) {
    WriteRequest.EditNames edit = new WriteRequest.EditNames(target, names, messageBytes, this);
    return updates.isEmpty() ? new WriteRequest.DryRun(edit) : edit;
  }

  @Override
  public void editNames(
      Zone zone, long domainVersion, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    prerequisites.checkAll(
        name -> {
          Map<Integer, RRset> rrsets = Objects.requireNonNull(rrsetsByName.get(name));
          if (name.equals(domain)) {
            ApexRecords apex = ApexRecords.from(zone);
            rrsets = new HashMap<>(rrsets);
            rrsets.put(Type.SOA, apex.soa());
            rrsets.put(Type.NS, apex.nameservers());
          }
          return rrsets;
        });
    List<UpdateRecord> settingUpdates =
        updates.stream().filter(update -> SettingUpdates.isSettingUpdate(update, domain)).toList();
    if (!settingUpdates.isEmpty()) {
      SettingUpdates.checkUnchanged(settingUpdates, domain, ApexRecords.from(zone));
    }
    applyUpdates(rrsetsByName);
  }

  @Override
  public void forEachAddressedRRset(BiConsumer<DnsName, Integer> action) {
    appliedUpdates.forEach(update -> action.accept(update.name(), update.type()));
  }

  @Override
  public SignedUpdates.Signature getSignature() {
    return signature;
  }

  @Override
  public RcodeException createOutcomeException(SignedUpdates.Outcome outcome) {
    return new RcodeException(outcome.rcode(), outcome.reason());
  }

  /**
   * A copy is a retransmission, a replay, or a new update with the same bytes from a client that
   * reused its message id within a second. NOERROR is true for all three only if the zone already
   * has the result. See journal/rfc2136.md.
   */
  @Override
  public void checkCopy(Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    Map<DnsName, Map<Integer, RRset>> before =
        Map.copyOf(Maps.transformValues(rrsetsByName, Map::copyOf));
    applyUpdates(rrsetsByName);
    if (!before.equals(rrsetsByName)) {
      throw new RcodeException(Rcode.SERVFAIL, CHANGED_COPY_REASON);
    }
  }

  /** Returns whether {@code message} could change a zone. */
  static boolean hasUpdates(Message message) {
    return message.getHeader().getOpcode() == Opcode.UPDATE
        && message.getQuestion() != null
        && !message.getSection(Section.UPDATE).isEmpty();
  }

  static SignedUpdates.Signature readSignature(Message message) {
    TSIGRecord tsig = message.getTSIG();
    return new SignedUpdates.Signature(
        computeRequestId(tsig),
        DnsName.fromName(message.getQuestion().getName()),
        tsig.getTimeSigned().plus(tsig.getFudge()).plus(MAX_CLOCK_OFFSET).toEpochMilli());
  }

  /**
   * Uses only the first half of the MAC, which truncation cannot remove (RFC 8945 section 5.2.2.1).
   * The time comes first so that new ids are adjacent in the index.
   */
  private static UUID computeRequestId(TSIGRecord signature) {
    ByteBuffer mac = ByteBuffer.wrap(signature.getSignature());
    return new UUID(
        signature.getTimeSigned().getEpochSecond() << 32 | Integer.toUnsignedLong(mac.getInt()),
        mac.getLong());
  }

  private void applyUpdates(Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    Map<DnsName, NameDraft> drafts = new HashMap<>();
    appliedUpdates.clear();
    for (UpdateRecord update : updates) {
      if (SettingUpdates.isSettingUpdate(update, domain)) {
        continue;
      }
      NameDraft draft =
          drafts.computeIfAbsent(
              update.name(),
              name ->
                  new NameDraft(
                      Objects.requireNonNull(rrsetsByName.get(name)), name.equals(domain)));
      if (draft.applyUpdate(update)) {
        appliedUpdates.add(update);
      }
    }
    drafts.forEach((name, draft) -> draft.copyInto(Objects.requireNonNull(rrsetsByName.get(name))));
  }

  private List<UpdateRecord> parseSection(Message message, int section) {
    List<UpdateRecord> records = new ArrayList<>();
    for (Record record : message.getSection(section)) {
      records.add(UpdateRecord.parse(record, domain, section == Section.UPDATE));
      names.add(records.getLast().name());
    }
    return records;
  }
}
