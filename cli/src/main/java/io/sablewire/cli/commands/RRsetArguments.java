package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** The arguments that name one RRset. */
final class RRsetArguments {
  static final String RDATA_DESCRIPTION =
      "One argument for each record, in zone file syntax: '10 mail.example.' or '\"some text\"'.";
  static final String TTL_DESCRIPTION = "Default: the RRset's current TTL, or 300.";

  private static final long DEFAULT_TTL_SECONDS = 300;

  @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
  private String zone;

  @Parameters(index = "1", paramLabel = "NAME", description = ZoneReference.NAME_DESCRIPTION)
  private String name;

  @Parameters(index = "2", paramLabel = "TYPE")
  private String type;

  ZoneReference findZone(Session session) {
    return session.findZone(zone);
  }

  RRsetEdit createDeletion(ZoneReference zone) {
    return RRsetEdit.remove(zone.qualifyName(name), type);
  }

  /** Returns the page of the RRset listing that holds this RRset, if it exists. */
  JsonNode fetchCurrentPage(Session session, ZoneReference zone) {
    return session.fetchJson(
        ApiRequest.get(
            zone.getPath()
                + "/rrsets"
                + ApiClient.formatQuery(Map.of("name", zone.qualifyName(name), "type", type))));
  }

  RRsetEdit createReplacement(
      ZoneReference zone, JsonNode currentPage, @Nullable Long ttl, List<String> records) {
    long effectiveTtl =
        ttl != null ? ttl : currentPage.at("/rrsets/0/ttl").asLong(DEFAULT_TTL_SECONDS);
    return new RRsetEdit(zone.qualifyName(name), type, effectiveTtl, records, null);
  }
}
