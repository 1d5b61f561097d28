package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;

/** The version of a zone in which all names of one response are matched. */
interface ZoneVersion {
  /** {@code aliases} are the names of the chain that leads to {@code name}. */
  Match matchName(NameKey name, int queryType, List<NameKey> aliases);

  /**
   * After this version has failed to answer, returns false if it may have answered before, so that
   * an older version would move the answer back.
   *
   * @param aliases the names of the chain that leads to {@code name}, at which the answer failed
   */
  default boolean allowsFallback(NameKey name, int queryType, List<NameKey> aliases) {
    return true;
  }

  /** Returns the RRsets of {@code server}, which the NS RRset at {@code cut} names. */
  List<RRset> readGlue(NameKey cut, NameKey server);

  /** Returns whether the records of {@code servers}, the required glue of a cut, are known. */
  boolean isGlueKnown(List<NameKey> servers);
}
