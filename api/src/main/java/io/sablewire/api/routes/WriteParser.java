package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.rdata.RdataCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts JSON bodies to write requests, and enforces which members need the operator token. */
final class WriteParser {
  static final int MAX_RRSET_COUNT = 10_000;

  /** Owns the zones that the operator creates without naming an account. */
  private static final String OPERATOR_ACCOUNT = "operator";

  private WriteParser() {}

  static WriteRequest.CreateZone parseZoneCreation(ApiRequest request, PrimariesParser primaries) {
    request.getPrincipal().requireAllZones("create a zone");
    JsonInput body =
        request.parseBody("name", "account", "status", "settings", "primaries", "allow_takeover");
    String account = Objects.requireNonNullElse(request.getPrincipal().account(), OPERATOR_ACCOUNT);
    JsonInput namedAccount = body.findMember("account");
    if (namedAccount != null) {
      request.requireOperator("name an account");
      account = namedAccount.parseText(AccountRoutes::parseIdentifier);
    }
    ZoneStatus status = Objects.requireNonNullElse(parseStatus(request, body), ZoneStatus.PENDING);
    DnsName domain = body.getMember("name").parseText(DnsName::parse);
    ObjectNode settings = parseSettings(body);
    primaries.addSettings(body, settings, /* isNewZone= */ true);
    return new WriteRequest.CreateZone(
        domain,
        account,
        status,
        settings,
        body.isMemberTrue("allow_takeover"),
        request.getRetryGuard(domain),
        request.getAbandonmentCheck());
  }

  static WriteRequest.UpdateZone parseZoneUpdate(ApiRequest request, JsonInput body) {
    return new WriteRequest.UpdateZone(
        request.getZoneTarget(),
        parseStatus(request, body),
        parseSettings(body),
        body.isMemberTrue("allow_takeover"));
  }

  static WriteRequest.PatchRRsets parseRRsetPatches(ApiRequest request, JsonInput body) {
    JsonInput array = body.getMember("rrsets");
    List<JsonInput> elements = array.getElements();
    if (elements.isEmpty()) {
      throw array.createError("expected at least one RRset");
    }
    if (elements.size() > MAX_RRSET_COUNT) {
      throw new ApiException(
          413,
          "The request has %d RRsets and the limit is %d; split it or import a zone file"
              .formatted(elements.size(), MAX_RRSET_COUNT));
    }
    List<RRsetPatch> patches = new ArrayList<>(elements.size());
    for (JsonInput element : elements) {
      patches.add(
          parseRRsetPatch(
              element.allowOnly(
                  "name", "type", "ttl", "records", "delete", "keep_ttl", "keep_records")));
    }
    return new WriteRequest.PatchRRsets(request.getZoneTarget(), patches);
  }

  private static RRsetPatch parseRRsetPatch(JsonInput input) {
    DnsName name = input.getMember("name").parseText(DnsName::parse);
    int type = input.getMember("type").parseText(RecordTypes::parseType);
    boolean keepsTtl = input.isMemberTrue("keep_ttl");
    boolean keepsRecords = input.isMemberTrue("keep_records");
    if (input.isMemberTrue("delete")) {
      if (keepsTtl || keepsRecords) {
        throw input.createError("\"delete\" excludes \"keep_ttl\" and \"keep_records\"");
      }
      if (input.findMember("records") != null) {
        throw input.createError("\"delete\" removes the whole RRset, so omit \"records\"");
      }
      return new RRsetPatch(name, type, null);
    }
    int ttl = input.getMember("ttl").getNonNegativeInteger();
    JsonInput records = input.getMember("records");
    List<Bytes> rdata = new ArrayList<>(1);
    for (JsonInput record : records.getElements()) {
      rdata.add(record.parseText(text -> RdataCodec.parse(type, text)));
    }
    if (rdata.isEmpty()) {
      throw records.createError("expected at least one record; use \"delete\": true to delete");
    }
    try {
      return new RRsetPatch(name, type, new RRset(type, ttl, rdata), keepsTtl, keepsRecords);
    } catch (InvalidInputException e) {
      throw records.createError(String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable ZoneStatus parseStatus(ApiRequest request, JsonInput body) {
    JsonInput status = body.findMember("status");
    if (status == null) {
      return null;
    }
    request.requireOperator("set a status");
    return status.parseText(ZoneStatus::parse);
  }

  private static ObjectNode parseSettings(JsonInput body) {
    JsonInput settings = body.findMember("settings");
    return settings == null
        ? JsonNodeFactory.instance.objectNode()
        : ZoneSettings.validatePatch(settings.getObject());
  }
}
