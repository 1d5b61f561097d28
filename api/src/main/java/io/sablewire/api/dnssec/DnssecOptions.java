package io.sablewire.api.dnssec;

import com.google.common.net.HostAndPort;
import io.sablewire.core.dnssec.SigningState;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.UsageException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that time key rollovers and switch-offs. Shorter waits are safe only in trials. */
public final class DnssecOptions {
  // Lets KSK rollovers and switch-offs proceed without a customer's confirmation. Off by default,
  // because its answers decide when keys are deleted: set it if you run a validating resolver on a
  // trusted path (journal/review-of-dnssec.md).
  @Option(
      names = "--dnssec-resolver",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "A trusted, validating resolver that finds the DS records of parent zones. Without it, customers confirm them.")
  @Nullable HostAndPort resolverAddress;

  @Option(
      names = "--dnssec-publish-wait",
      paramLabel = "DURATION",
      description =
          "Time for which a new key is only published; above the DNSKEY TTL of one hour. Default: ${DEFAULT-VALUE}.")
  Duration publishWait = Duration.ofHours(2);

  @Option(
      names = "--dnssec-retire-wait",
      paramLabel = "DURATION",
      description =
          "Time for which a replaced ZSK stays published; above a signature's lifetime of four days. Default: ${DEFAULT-VALUE}.")
  Duration retireWait = Duration.ofDays(5);

  @Option(
      names = "--dnssec-parent-wait",
      paramLabel = "DURATION",
      description =
          "Time for which a DS record may stay in caches after its removal; in a hosted parent, a signature's lifetime. Default: ${DEFAULT-VALUE}.")
  Duration parentWait = Duration.ofDays(5);

  @Option(
      names = "--dnssec-check-interval",
      hidden = true,
      paramLabel = "DURATION",
      description =
          "Time between checks of a zone in a rollover or a switch-off. Default: ${DEFAULT-VALUE}.")
  Duration checkInterval = Duration.ofMinutes(5);

  public void validate() {
    if (!List.of(publishWait, retireWait, parentWait, checkInterval).stream()
        .allMatch(Duration::isPositive)) {
      throw new UsageException(
          "The --dnssec-*-wait flags and --dnssec-check-interval must be positive");
    }
  }

  /** Returns the time from when every edge node serves {@code state} until it may end. */
  Duration getWait(SigningState state) {
    return switch (state) {
      case ZSK_PUBLISHING, KSK_PUBLISHING -> publishWait;
      case ZSK_RETIRING -> retireWait;
      case KSK_RETIRING, DISABLING -> parentWait;
      case SIGNED, AWAITING_DS, AWAITING_DS_REMOVAL ->
          throw new IllegalArgumentException("No timer ends state=" + state);
    };
  }
}
