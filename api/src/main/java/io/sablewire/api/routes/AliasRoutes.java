package io.sablewire.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.store.AliasClient;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.AliasRpc.TargetStatus;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.query.ZoneView;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Lists a zone's ALIAS records, with what edge nodes answer for them. */
public record AliasRoutes(ZoneQueries zones, AliasClient edges) implements RouteGroup {
  private static final int MAX_PAGE_SIZE = 100;

  private record AnswerBody(
      String state,
      List<String> addresses,
      @Nullable String error,
      @Nullable String lastSuccessAt) {}

  private record AliasBody(String name, String target, AnswerBody a, AnswerBody aaaa) {}

  private record PageBody(List<AliasBody> aliases, @Nullable String nextCursor) {}

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(
        HttpMethod.GET, "/v1/zones/:id/aliases", this::listAliases, "name", "cursor", "limit");
  }

  private ApiResponse listAliases(ApiRequest request) throws SQLException, InterruptedException {
    RRsetRoutes.VersionedPage listed =
        RRsetRoutes.readPage(
            zones, request, RecordTypes.ALIAS, Math.min(request.getLimit(), MAX_PAGE_SIZE));
    List<ZoneView.NamedRRset> rrsets = listed.page().rrsets();
    List<DnsName> targets =
        rrsets.stream().map(found -> DnsName.fromRdata(found.rrset().rdata().getFirst())).toList();
    List<TargetStatus> statuses =
        targets.isEmpty() ? List.of() : edges.resolveTargets(getShareId(listed.row()), targets);
    List<AliasBody> aliases = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      aliases.add(
          new AliasBody(
              listed.getDomain().resolve(rrsets.get(index).name()).toString(),
              targets.get(index).toString(),
              formatAnswer(Type.A, statuses.get(2 * index)),
              formatAnswer(Type.AAAA, statuses.get(2 * index + 1))));
    }
    return ApiResponse.ok(new PageBody(aliases, listed.formatNextCursor()));
  }

  /**
   * Edge nodes share lookups and cache space by zone id. A customer can create pending zones at
   * will, so an account's zones that are not active have one negative id.
   */
  private static long getShareId(ZoneRow row) {
    return row.zone().status() == ZoneStatus.ACTIVE
        ? row.zone().id()
        : Hashing.farmHashFingerprint64().hashString(row.account(), UTF_8).asLong()
            | Long.MIN_VALUE;
  }

  private static AnswerBody formatAnswer(int type, TargetStatus status) {
    long resolvedAtMillis = status.getResolvedAtMillis();
    return new AnswerBody(
        Ascii.toLowerCase(status.getState().name()),
        status.getAddressesList().stream()
            .map(rdata -> RdataCodec.format(type, StoreCodec.decodeBytes(rdata)))
            .toList(),
        Strings.emptyToNull(status.getError()),
        resolvedAtMillis == 0 ? null : Instant.ofEpochMilli(resolvedAtMillis).toString());
  }
}
