package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.benchmarks.load.Register;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.core.model.Setting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends each change as one HTTP request. */
final class HttpChangeWriter implements ChangeWriter {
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
    String zoneId = zoneIds.getId(register.zone());
    Setting setting = register.field().getSetting();
    ApiRequest request =
        setting == null
            ? ApiClient.createEditRequest(
                zoneId, List.of(createEdit(register.zone(), register.nameIndex(), value)))
            : ApiClient.createSettingsRequest(zoneId, Map.of(setting.toString(), value));
    return client
        .send(request)
        .thenApply(
            response ->
                new Outcome(
                    response.isSuccess() ? null : response.status() + " " + response.getDetail(),
                    response.mayHaveDuplicate() || response.status() >= 500));
  }

  @Override
  public void close() {
    client.close();
  }
}
