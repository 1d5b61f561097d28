package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.benchmarks.load.Field;
import io.sablewire.benchmarks.load.Register;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.core.model.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.Type;

/** Sends each change as one HTTP request. */
final class HttpChangeWriter implements ChangeWriter {
  private static final int BATCH_NAME_COUNT = 20;

  private final ApiClient client;
  private final ZoneIds zoneIds;

  HttpChangeWriter(ApiClient client, ZoneIds zoneIds) {
    this.client = client;
    this.zoneIds = zoneIds;
  }

  static RRsetEdit createEdit(SeededZone zone, long nameIndex, long address) {
    return RRsetEdit.replace(
        zone.getOwnerName(nameIndex),
        "A",
        SeededZone.TTL_SECONDS,
        SeededZone.formatAddress(address));
  }

  @Override
  public CompletableFuture<Outcome> writeValue(Register register, long value) {
    return client
        .send(createRequest(register, value))
        .thenApply(
            response -> {
              if (register.field() == Field.ZONE && response.status() == 201) {
                zoneIds.putId(register.zone().name(), response.parseJson().required("id").asLong());
              }
              return new Outcome(
                  response.isSuccess() ? null : response.status() + " " + response.getDetail(),
                  response.mayHaveDuplicate() || response.status() >= 500);
            });
  }

  private ApiRequest createRequest(Register register, long value) {
    SeededZone zone = register.zone();
    String zoneId = zoneIds.getId(zone);
    Setting setting = register.field().getSetting();
    if (setting == null) {
      return ApiClient.createEditRequest(zoneId, createEdits(register, value));
    }
    Map<String, Long> settings = Map.of(setting.toString(), value);
    if (register.field() != Field.ZONE) {
      return ApiClient.createSettingsRequest(zoneId, settings);
    }
    return value == Field.ABSENT
        ? new ApiRequest("DELETE", ApiClient.getZonePath(zoneId), null)
        : new ApiRequest(
            "POST",
            "/v1/zones",
            Map.of("name", zone.name(), "status", "active", "settings", settings));
  }

  private static List<RRsetEdit> createEdits(Register register, long value) {
    Field field = register.field();
    String name = register.getQueryName();
    String type = Type.string(field.getQueryType());
    if (value == Field.ABSENT) {
      return List.of(RRsetEdit.remove(name, type));
    }
    String rdata =
        field.getQueryType() == Type.A ? SeededZone.formatAddress(value) : field.formatRdata(value);
    RRsetEdit edit = RRsetEdit.replace(name, type, SeededZone.TTL_SECONDS, rdata);
    if (field != Field.BATCH) {
      return List.of(edit);
    }
    List<RRsetEdit> edits = new ArrayList<>();
    for (int i = 1; i < BATCH_NAME_COUNT; i++) {
      edits.add(
          RRsetEdit.replace("h" + i + name, "AAAA", SeededZone.TTL_SECONDS, "64:ff9b::" + rdata));
    }
    edits.add(edit);
    return edits;
  }

  @Override
  public void close() {
    client.close();
  }
}
