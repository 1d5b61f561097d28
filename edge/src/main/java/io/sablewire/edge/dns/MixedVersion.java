package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;

/**
 * The stored keys of a delayed zone whose undo log restores no version that may be served. A match
 * that depends on which other names exist must pass {@code proof}.
 */
record MixedVersion(ZoneReader zone, Proof proof) implements ZoneVersion {
  @FunctionalInterface
  interface Proof {
    boolean confirmsMatch(NameKey name, List<NameKey> aliases, Match match);
  }

  @Override
  public Match matchName(NameKey name, int queryType, List<NameKey> aliases) {
    Match match = zone.matchInView(zone, name, queryType);
    boolean isKnown =
        !zone.readRRsets(name).isEmpty()
            || ZoneReader.isOcclusion(name, match)
            || proof.confirmsMatch(name, aliases, match);
    return isKnown ? match : new ZoneReader.Unknown();
  }

  @Override
  public List<RRset> readGlue(NameKey cut, NameKey server) {
    return zone.readRRsets(server);
  }

  @Override
  public boolean isGlueKnown(List<NameKey> servers) {
    return servers.stream().anyMatch(name -> !zone.readRRsets(name).isEmpty());
  }
}
