package io.sablewire.api.routes;

import io.sablewire.api.explain.ChangeExplainer;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.JsonOutput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reports the scope and the edge keys of a change without saving it. */
public final class ExplainRoutes implements RouteGroup {
  /** An explanation holds several copies of the records at its names, which may take 32 MiB. */
  private static final int MAX_RUNNING_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 29, 2, 8);

  private final TransferSlots slots = new TransferSlots("explanation", MAX_RUNNING_COUNT);
  private final ZoneWriter writer;
  private final ZoneQueries zones;

  public ExplainRoutes(ZoneWriter writer, ZoneQueries zones) {
    this.writer = writer;
    this.zones = zones;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.POST, "/v1/zones/:id/explain", this::explainChange);
  }

  private ApiResponse explainChange(ApiRequest request) throws Exception {
    return slots.runTransfer(
        request.getPrincipal(),
        () ->
            JsonOutput.encodeResponse(request, createExplanation(request), /* isReadOnly= */ true));
  }

  private ApiResponse createExplanation(ApiRequest request) throws SQLException {
    WriteRequest.ZoneWrite write = parseWrite(request);
    WriteResult dryRun = writer.submit(new WriteRequest.DryRun(write)).join();
    if (write.isUnconfirmedActivation()) {
      checkTakeover(dryRun.change().domain(), dryRun.account());
    }
    try (PostgresSnapshot snapshot = zones.openSnapshot(dryRun.change().domain())) {
      return ApiResponse.ok(ChangeExplainer.explainChange(snapshot, write, dryRun));
    }
  }

  /** A dry run takes no owner locks, so the write path skips this check. */
  private void checkTakeover(DnsName domain, String account) throws SQLException {
    List<DnsName> names = new ArrayList<>(List.of(domain));
    while (!names.getLast().isRoot()) {
      names.add(names.getLast().getParent());
    }
    ZoneRow owner =
        zones.listZonesOfDomains(names).stream()
            .filter(row -> row.zone().status().isOwner())
            .min(Comparator.comparingInt(row -> names.indexOf(row.zone().domain())))
            .orElse(null);
    if (owner != null && !owner.account().equals(account)) {
      throw WriteException.createTakeoverError(domain, owner.zone(), owner.account());
    }
  }

  private static WriteRequest.ZoneWrite parseWrite(ApiRequest request) {
    JsonInput body =
        request.parseBody("rrsets", "status", "settings", "allow_takeover", "rebuild", "delete");
    List<WriteRequest.ZoneWrite> writes = new ArrayList<>();
    if (body.findMember("rrsets") != null) {
      writes.add(WriteParser.parseRRsetPatches(request, body));
    }
    if (body.findMember("status") != null || body.findMember("settings") != null) {
      writes.add(WriteParser.parseZoneUpdate(request, body));
    }
    if (body.isMemberTrue("rebuild")) {
      writes.add(new WriteRequest.Rebuild(request.getZoneTarget()));
    }
    if (body.isMemberTrue("delete")) {
      writes.add(new WriteRequest.DeleteZone(request.getZoneTarget()));
    }
    if (writes.size() != 1) {
      throw body.createError(
          "expected exactly one change: rrsets, status and settings, rebuild or delete");
    }
    return writes.getFirst();
  }
}
