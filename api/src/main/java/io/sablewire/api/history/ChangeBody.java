package io.sablewire.api.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.net.InetAddresses;
import io.sablewire.core.dnssec.SigningState;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Labels;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.ChangeDetails.SettingChange;
import io.sablewire.zonedb.history.ChangeDetails.StatusChange;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The JSON form of one change in a zone's history. */
record ChangeBody(
    long version,
    String time,
    String kind,
    ActorBody actor,
    @Nullable List<RRsetBody> rrsets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasMoreRrsets,
    @Nullable ChangeCounts counts,
    Map<String, SettingChange> settings,
    @Nullable StatusBody status,
    @Nullable Long restoredVersion) {
  /** Always with milliseconds, so that the text sorts as the time does. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private static final ObjectNode DEFAULT_SETTINGS = ZoneSettings.DEFAULTS.toEffectiveJson();

  record ActorBody(
      @Nullable String credentialId,
      @Nullable String address,
      @JsonProperty("interface") String via) {}

  record RRsetBody(
      String name, String type, @Nullable ValueBody before, @Nullable ValueBody after) {}

  record ValueBody(int ttl, List<String> records) {}

  record StatusBody(@Nullable String before, String after) {}

  /** {@code rrsets} are those of {@code change} that pass the client's filter and fit the page. */
  static ChangeBody from(
      DnsName domain,
      ZoneChange change,
      @Nullable List<RRsetChange> rrsets,
      boolean hasMoreRrsets) {
    ChangeDetails details = change.details();
    Actor actor = details.actor();
    StatusChange status = details.status();
    return new ChangeBody(
        change.version(),
        TIME_FORMAT.format(change.time()),
        details.kind().toString(),
        new ActorBody(
            actor.credentialId(),
            actor.address() == null ? null : InetAddresses.toAddrString(actor.address()),
            Labels.getLabel(actor.via())),
        rrsets == null ? null : rrsets.stream().map(rrset -> formatRRset(domain, rrset)).toList(),
        hasMoreRrsets,
        details.counts(),
        formatSettings(details.settings()),
        status == null
            ? null
            : new StatusBody(Objects.toString(status.before(), null), status.after().toString()),
        details.restoredVersion() == 0 ? null : details.restoredVersion());
  }

  private static Map<String, SettingChange> formatSettings(Map<String, SettingChange> stored) {
    Map<String, SettingChange> effective = new TreeMap<>(stored);
    SettingChange keys = effective.remove(Setting.DNSSEC_KEYS.toString());
    if (keys != null) {
      effective.put(
          "dnssec_state", new SettingChange(readState(keys.before()), readState(keys.after())));
    }
    effective.remove(Setting.TRANSFER_LOADED.toString());
    SettingChange primaries = effective.remove(Setting.TRANSFER_PRIMARIES.toString());
    if (primaries != null) {
      effective.put("primaries", primaries);
    }
    effective.replaceAll(
        (name, values) ->
            new SettingChange(
                resolveDefault(name, values.before()), resolveDefault(name, values.after())));
    return effective;
  }

  private static JsonNode readState(JsonNode keys) {
    return TextNode.valueOf(keys.path("state").asText(SigningState.OFF));
  }

  private static JsonNode resolveDefault(String name, JsonNode stored) {
    return stored.isNull()
        ? Objects.requireNonNullElse(DEFAULT_SETTINGS.get(name), stored)
        : stored;
  }

  private static RRsetBody formatRRset(DnsName domain, RRsetChange change) {
    return new RRsetBody(
        domain.resolve(change.name()).toString(),
        RecordTypes.formatType(change.type()),
        formatValue(change.before()),
        formatValue(change.after()));
  }

  private static @Nullable ValueBody formatValue(@Nullable RRset rrset) {
    return rrset == null
        ? null
        : new ValueBody(
            rrset.ttl(),
            rrset.rdata().stream().map(rdata -> RdataCodec.format(rrset.type(), rdata)).toList());
  }
}
