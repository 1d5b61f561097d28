package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.ZoneReader.Match;
import java.util.List;

/** The version of a zone in which all names of one response are matched. */
interface ZoneVersion {
  /** {@code aliases} are the names of the chain that leads to {@code name}. */
  Match matchName(NameKey name, int queryType, List<NameKey> aliases);

  /** Returns the RRsets of {@code server}, which the NS RRset at {@code cut} names. */
  List<RRset> readGlue(NameKey cut, NameKey server);

  /** Returns whether the records of {@code servers}, the required glue of a cut, are known. */
  boolean isGlueKnown(List<NameKey> servers);
}
