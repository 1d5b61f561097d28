package io.sablewire.api.dnssec;

import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.api.http.ApiException;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a DNSSEC key that an edge node could not decrypt. Thread-safe, and does no I/O. */
public final class EdgeKeyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(EdgeKeyCheck.class);

  private final Supplier<List<Site>> knownSites;
  private final RateLimiter logLimiter = RateLimiter.create(1);

  public EdgeKeyCheck(Supplier<List<Site>> knownSites) {
    this.knownSites = knownSites;
  }

  /** An unreachable node may still answer queries, so its last report counts. */
  void checkKeyId(String keyId) {
    List<Site> sites = knownSites.get();
    if (sites.isEmpty()) {
      throw new ApiException(
          503, "Cannot create a DNSSEC key: no edge node has reported its key ids; retry later");
    }
    long expectedId = HexFormat.fromHexDigitsToLong(keyId);
    List<String> names =
        sites.stream()
            .filter(site -> !site.getDnssecKeyIdsList().contains(expectedId))
            .map(Site::getName)
            .toList();
    if (names.isEmpty()) {
      return;
    }
    if (logLimiter.tryAcquire()) {
      LOG.warn(
          "Cannot create a DNSSEC key: the --dnssec-key-file of sites={} lacks key_id={}. Update it and restart them, or forget them",
          names,
          keyId);
    }
    throw new ApiException(
        503,
        "Cannot create a DNSSEC key: %d edge nodes lack key_id=%s, which the operator must give them; retry later"
            .formatted(names.size(), keyId));
  }
}
