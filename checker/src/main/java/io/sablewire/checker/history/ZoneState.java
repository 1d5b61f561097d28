package io.sablewire.checker.history;

import java.util.List;
import java.util.Map;

/** A zone at one version. {@code rrsets} excludes the apex SOA and NS, which are settings. */
public record ZoneState(long id, String status, Map<String, Object> settings, List<RRset> rrsets) {
  public boolean ownsDomain() {
    return isOwnerStatus(status);
  }

  public static boolean isOwnerStatus(String status) {
    return status.equals("active") || status.equals("suspended");
  }
}
