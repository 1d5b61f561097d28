package io.sablewire.edge.dns;

import com.google.common.collect.Comparators;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.store.SweepBoundary;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;
import java.util.function.Function;

/**
 * Matches a name of a zone with an open sweep: in the new zone if the cursor has passed it, else in
 * the old zone.
 */
record SweepMatcher(
    DnsSnapshot snapshot, long zoneId, NameView stored, Bytes cursor, SweepBoundary boundary) {
  /** {@code matcher} matches {@code name} in a view. */
  Match matchName(NameKey name, Function<NameView, Match> matcher) {
    Match match = matchInVersion(name, matcher);
    return boundary.requiresRecords(name) ? rejectUnstoredName(name, match) : match;
  }

  private Match matchInVersion(NameKey name, Function<NameView, Match> matcher) {
    if (boundary.isAmbiguous()) {
      return matcher.apply(stored);
    }
    if (!isSwept(name)) {
      return matcher.apply(boundary.editedNames().contains(name) ? stored : new OldView(this));
    }
    NewView view = new NewView(this, true);
    Match match = matcher.apply(view);
    NewView alternative = new NewView(this, false);
    if ((!view.hasAssumedExistence || match.equals(matcher.apply(alternative)))
        && !view.hasReadUnsweptWildcard
        && !alternative.hasReadUnsweptWildcard) {
      return match;
    }
    return isCursorAncestor(name) ? matcher.apply(new OldView(this)) : new ZoneReader.Unknown();
  }

  /** Returns {@code match} unless it depends on which other names exist. */
  private Match rejectUnstoredName(NameKey name, Match match) {
    boolean isKnown =
        !stored.readRRsets(name).isEmpty()
            || match instanceof ZoneReader.Redirection
            || (match instanceof ZoneReader.Delegation cut && !cut.owner().equals(name));
    return isKnown ? match : new ZoneReader.Unknown();
  }

  private boolean isSwept(NameKey name) {
    return name.bytes().compareTo(cursor) < 0;
  }

  private boolean isCursorAncestor(NameKey name) {
    return isSwept(name) && cursor.startsWith(name.bytes());
  }

  /** Valid for the boundary names and for the names from the cursor on. */
  private record OldView(SweepMatcher sweep) implements NameView {
    @Override
    public List<RRset> readRRsets(NameKey name) {
      Bytes value = sweep.boundary.oldValues().get(name);
      if (value != null) {
        return NameValue.decode(value);
      }
      return sweep.stored.readRRsets(name);
    }

    @Override
    public boolean nameExists(NameKey name) {
      if (!sweep.isSwept(name)) {
        return sweep.stored.nameExists(name);
      }
      if (sweep.boundary.oldNames().contains(name)) {
        return true;
      }
      Bytes end = name.bytes().concat(NameKey.UPPER_BOUND);
      KeyRange unswept = new KeyRange(Comparators.min(sweep.cursor, end), end);
      return sweep.snapshot.containsKeyInRange(EdgeKeys.getNameRange(sweep.zoneId, unswept));
    }

    @Override
    public boolean overridesName(NameKey name) {
      return sweep.isCursorAncestor(name);
    }
  }

  /** Valid for the names below the cursor. It records each read whose result is not known yet. */
  private static final class NewView implements NameView {
    private final SweepMatcher sweep;
    private final boolean assumesExistence;
    boolean hasAssumedExistence;
    boolean hasReadUnsweptWildcard;

    NewView(SweepMatcher sweep, boolean assumesExistence) {
      this.sweep = sweep;
      this.assumesExistence = assumesExistence;
    }

    @Override
    public List<RRset> readRRsets(NameKey name) {
      hasReadUnsweptWildcard |= !sweep.isSwept(name);
      return sweep.stored.readRRsets(name);
    }

    @Override
    public boolean nameExists(NameKey name) {
      if (!sweep.isCursorAncestor(name)) {
        return sweep.stored.nameExists(name);
      }
      if (sweep.boundary.newNames().contains(name)) {
        return true;
      }
      hasAssumedExistence = true;
      return assumesExistence;
    }

    @Override
    public boolean overridesName(NameKey name) {
      return sweep.isCursorAncestor(name);
    }
  }
}
