package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;
import java.util.stream.Stream;

/**
 * An import's layer during a split build, which may have yet to write a swept name. A match that
 * depends on absent names therefore needs the name's own marker, or must be that of {@code base}.
 */
record SplitLayerVersion(LayerVersion version, LayerVersion base) implements ZoneVersion {
  @Override
  public Match matchName(NameKey name, int queryType, List<NameKey> aliases) {
    Match match = version.matchName(name, queryType, aliases);
    return isUnproven(name, queryType, aliases, match) ? new ZoneReader.Unknown() : match;
  }

  private boolean isUnproven(NameKey name, int queryType, List<NameKey> aliases, Match match) {
    if (match instanceof ZoneReader.Unknown
        || !version.dependsOnAbsence(name, match)
        || Stream.concat(Stream.of(name), aliases.stream()).allMatch(version::hasCompleteMarker)) {
      return false;
    }
    return !match.equals(base.matchOwnName(name, queryType))
        || aliases.stream()
            .anyMatch(
                alias ->
                    !version
                        .matchOwnName(alias, queryType)
                        .equals(base.matchOwnName(alias, queryType)));
  }

  @Override
  public boolean allowsFallback(NameKey name, int queryType, List<NameKey> aliases) {
    return !isUnproven(name, queryType, aliases, version.matchName(name, queryType, aliases))
        && version.allowsFallback(name, queryType, aliases);
  }

  @Override
  public List<RRset> readGlue(NameKey cut, NameKey server) {
    return version.readGlue(cut, server);
  }

  @Override
  public boolean isGlueKnown(List<NameKey> servers) {
    return version.isGlueKnown(servers);
  }
}
