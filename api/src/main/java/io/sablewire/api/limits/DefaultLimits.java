package io.sablewire.api.limits;

import com.google.common.primitives.Longs;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.query.AccountPolicy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for the limits that an account gets when it is created. */
public final class DefaultLimits {
  private static final String SUFFIX = " of a new account, or 'none'. Default: ${DEFAULT-VALUE}.";

  @Option(names = "--default-max-zones", paramLabel = "N", description = "Zones" + SUFFIX)
  String maxZones = "1000000";

  @Option(names = "--default-max-records", paramLabel = "N", description = "Records" + SUFFIX)
  String maxRecords = "1000000000";

  @Option(
      names = "--default-max-requests-per-second",
      paramLabel = "N",
      description = "Requests a second" + SUFFIX)
  String maxRequestsPerSecond = "200000";

  public AccountPolicy createPolicy() {
    return new AccountPolicy(
        false,
        parseLimit("--default-max-zones", maxZones, 0),
        parseLimit("--default-max-records", maxRecords, 0),
        parseLimit("--default-max-requests-per-second", maxRequestsPerSecond, 1));
  }

  private static @Nullable Long parseLimit(String flag, String text, long minimum) {
    Long limit = Longs.tryParse(text);
    if (!text.equals("none") && (limit == null || limit < minimum)) {
      throw new UsageException(
          "Invalid %s=%s: expected 'none' or an integer of at least %d", flag, text, minimum);
    }
    return limit;
  }
}
