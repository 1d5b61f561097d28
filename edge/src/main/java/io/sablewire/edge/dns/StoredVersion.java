package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;

/** The stored keys, which are one version unless the zone is delayed. */
record StoredVersion(ZoneReader zone) implements ZoneVersion {
  @Override
  public Match matchName(NameKey name, int queryType, List<NameKey> aliases) {
    return zone.matchInView(zone, name, queryType);
  }

  @Override
  public List<RRset> readGlue(NameKey cut, NameKey server) {
    return zone.readRRsets(server);
  }

  @Override
  public boolean isGlueKnown(List<NameKey> servers) {
    return true;
  }
}
