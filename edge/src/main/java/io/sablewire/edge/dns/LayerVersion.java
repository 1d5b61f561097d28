package io.sablewire.edge.dns;

import io.sablewire.core.keys.UndoMarker;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A delayed zone after the first {@code layerCount} layers of its undo log. The base is complete.
 * In a later version, a match is {@link ZoneReader.Unknown} if it depends on an unwritten name.
 */
record LayerVersion(ZoneReader zone, UndoReader reader, int layerCount) implements ZoneVersion {
  @Override
  public Match matchName(NameKey name, int queryType, List<NameKey> aliases) {
    Match match = matchOwnName(name, queryType);
    // An edit applies to its name in every chain, and brings its own targets.
    boolean followsEdit = isEditedLater(name) || aliases.stream().anyMatch(this::isEditedLater);
    if (!followsEdit && (aliases.isEmpty() || match instanceof ZoneReader.Unknown)) {
      return match;
    }
    for (int count = reader.log().layers().size(); count > layerCount; count--) {
      LayerVersion later = new LayerVersion(zone, reader, count);
      Match laterMatch = later.matchOwnName(name, queryType);
      if (!(laterMatch instanceof ZoneReader.Unknown)) {
        // The node already serves these records for the target, so it must not serve older ones.
        boolean replacesRecords =
            laterMatch instanceof ZoneReader.Records(List<RRset> rrsets)
                && ZoneReader.findRRset(rrsets, queryType) != null
                && (!hasRecords(name) || later.hasRecords(name));
        return followsEdit || replacesRecords ? laterMatch : match;
      }
    }
    return followsEdit && !hasRecords(name) ? new ZoneReader.Unknown() : match;
  }

  /** Matches {@code name} in this version alone. */
  Match matchOwnName(NameKey name, int queryType) {
    UndoLayer layer = findLayer();
    if (layer == null || layer.containsName(name)) {
      Match match = matchKnownNames(name, queryType, layer);
      if (layer == null || !(match instanceof ZoneReader.Unknown)) {
        return match;
      }
    }
    UndoMarker marker = reader.readMarker(layer, name);
    if (marker == null) {
      return new ZoneReader.Unknown();
    }
    LayerView view = new LayerView(reader, layerCount, null, true);
    Match match =
        zone.matchInView(
            new MarkedView(view, name, marker, other -> reader.readMarker(layer, other)),
            name,
            queryType);
    return marker.isComplete() || !dependsOnAbsence(name, match) ? match : new ZoneReader.Unknown();
  }

  /** Returns whether {@code match} depends on which names exist, beside the name and its cuts. */
  boolean dependsOnAbsence(NameKey name, Match match) {
    return !ZoneReader.isOcclusion(name, match) && !hasRecords(name);
  }

  /** The sweep only adds to what a layer knows, but edits and limits can take from it. */
  @Override
  public boolean allowsFallback(NameKey name, int queryType, List<NameKey> aliases) {
    UndoLayer layer = findLayer();
    if (layer == null) {
      return true;
    }
    UndoMarker marker = reader.readMarker(layer, name);
    if (marker != null && !marker.isComplete()) {
      return false;
    }
    if (layer.containsName(name)) {
      LayerView view = new LayerView(reader, layerCount, layer, true);
      LayerView alternative = new LayerView(reader, layerCount, layer, false);
      var _ = zone.matchInView(view, name, queryType);
      var _ = zone.matchInView(alternative, name, queryType);
      if (view.hasExceededLimit || alternative.hasExceededLimit) {
        return false;
      }
    }
    for (int index = 0; index < aliases.size(); index++) {
      if ((isBelowRemovedCut(layer, aliases.get(index))
              || matchesEditedWildcard(layer, aliases.get(index))
              || (matchesExposedWildcard(aliases.get(index))
                  && aliases.stream().anyMatch(alias -> isOccluded(layer, alias)))
              || isBelowDelayedCut(layer, aliases.get(index)))
          && !isEditedInOrAfterLayer(aliases.getFirst())) {
        return false;
      }
      if (isEditedInOrAfterLayer(aliases.get(index))) {
        // Older versions follow the edit too, if they have the aliases that lead to it.
        return aliases.subList(0, index).stream()
            .allMatch(alias -> isSameInOlderVersions(alias, queryType));
      }
    }
    return true;
  }

  /** Returns whether {@code alias} has its target from a wildcard that older versions lack. */
  private boolean matchesEditedWildcard(UndoLayer layer, NameKey alias) {
    for (NameKey name = alias; !name.isApex() && !hasRecords(name); name = name.getParent()) {
      NameKey wildcard = name.getParent().resolve(NameKey.WILDCARD);
      if (hasRecords(wildcard)) {
        UndoMarker marker = reader.readMarker(layer, wildcard);
        return marker != null && marker.kind().isDelayed();
      }
    }
    return false;
  }

  /** Returns whether {@code alias} may have its target from a DNAME that older versions lack. */
  private boolean isBelowDelayedCut(UndoLayer layer, NameKey alias) {
    return isOccluded(layer, alias) && hasMarkerAtOrAbove(layer, alias, UndoMarker.Kind::isDelayed);
  }

  private boolean isOccluded(UndoLayer layer, NameKey name) {
    LayerView view = new LayerView(reader, layerCount, layer, true);
    return ZoneReader.isOcclusion(name, zone.matchInView(view, name, Type.A));
  }

  /** Returns whether an edit has deleted a name that kept {@code alias} from a higher wildcard. */
  private boolean matchesExposedWildcard(NameKey alias) {
    return !hasRecords(alias)
        && NameKey.listContextNames(alias.bytes()).stream()
            .anyMatch(
                name -> !name.equals(alias) && !hasRecords(name) && isEditedInOrAfterLayer(name));
  }

  private boolean isSameInOlderVersions(NameKey name, int queryType) {
    return IntStream.rangeClosed(0, layerCount)
            .mapToObj(
                count ->
                    zone.matchInView(new LayerView(reader, count, null, true), name, queryType))
            .distinct()
            .count()
        == 1;
  }

  /**
   * Returns whether the removal of a cut above {@code name} may have replaced an answer of this
   * layer. The previous version keeps a cut that both had.
   */
  private boolean isBelowRemovedCut(UndoLayer layer, NameKey name) {
    LayerView previous = new LayerView(reader, layerCount - 1, null, true);
    if (ZoneReader.isOcclusion(name, zone.matchInView(previous, name, Type.A))) {
      return false;
    }
    return hasMarkerAtOrAbove(layer, name, kind -> kind == UndoMarker.Kind.CUT_REMOVAL);
  }

  private boolean hasMarkerAtOrAbove(
      UndoLayer layer, NameKey name, Predicate<UndoMarker.Kind> kinds) {
    return NameKey.listContextNames(name.bytes()).stream()
        .filter(name::isWithin)
        .map(context -> reader.readMarker(layer, context))
        .anyMatch(marker -> marker != null && kinds.test(marker.kind()));
  }

  private boolean isEditedInOrAfterLayer(NameKey name) {
    return new LayerVersion(zone, reader, layerCount - 1).isEditedLater(name);
  }

  boolean hasCompleteMarker(NameKey name) {
    UndoLayer layer = findLayer();
    UndoMarker marker = layer == null ? null : reader.readMarker(layer, name);
    return marker != null && marker.isComplete();
  }

  private Match matchKnownNames(NameKey name, int queryType, @Nullable UndoLayer layer) {
    LayerView view = new LayerView(reader, layerCount, layer, true);
    LayerView alternative = new LayerView(reader, layerCount, layer, false);
    Match match = zone.matchInView(view, name, queryType);
    boolean isKnown =
        (!view.hasAssumedExistence || match.equals(zone.matchInView(alternative, name, queryType)))
            && !view.hasReadUnknownValue
            && !alternative.hasReadUnknownValue;
    return isKnown ? match : new ZoneReader.Unknown();
  }

  /**
   * Takes the existence of {@code markedName}, its ancestors and their wildcards from its marker.
   * Their own {@code markers} go first, because a later edit renews only those above its names.
   */
  private record MarkedView(
      NameView view,
      NameKey markedName,
      UndoMarker marker,
      Function<NameKey, @Nullable UndoMarker> markers)
      implements NameView {
    private Optional<Boolean> findExistence(NameKey name) {
      if (!view.readRRsets(name).isEmpty()) {
        return Optional.of(true);
      }
      return Optional.ofNullable(markers.apply(name))
          .flatMap(own -> own.findExistence(name, name))
          .or(() -> marker.findExistence(markedName, name));
    }

    @Override
    public List<RRset> readRRsets(NameKey name) {
      return view.readRRsets(name);
    }

    @Override
    public boolean nameExists(NameKey name) {
      return findExistence(name).orElseGet(() -> view.nameExists(name));
    }

    @Override
    public boolean overridesName(NameKey name) {
      return findExistence(name).orElse(false) || view.overridesName(name);
    }
  }

  private boolean hasRecords(NameKey name) {
    return reader.readValue(layerCount, name) != null;
  }

  @Override
  public List<RRset> readGlue(NameKey cut, NameKey server) {
    int count =
        isEditedLater(cut) || isEditedLater(server) ? reader.log().layers().size() : layerCount;
    return new LayerView(reader, count, null, true).readRRsets(server);
  }

  @Override
  public boolean isGlueKnown(List<NameKey> servers) {
    UndoLayer layer = findLayer();
    return layer == null
        || servers.stream()
            .allMatch(name -> layer.containsName(name) || reader.readMarker(layer, name) != null);
  }

  /** Returns whether an edit of {@code name} followed the import of a later layer. */
  private boolean isEditedLater(NameKey name) {
    return reader.log().layers().stream()
        .skip(layerCount)
        .map(layer -> reader.readMarker(layer, name))
        .anyMatch(marker -> marker != null && marker.kind() != UndoMarker.Kind.DEPENDENCY);
  }

  private @Nullable UndoLayer findLayer() {
    return layerCount == 0 ? null : reader.log().layers().get(layerCount - 1);
  }
}
