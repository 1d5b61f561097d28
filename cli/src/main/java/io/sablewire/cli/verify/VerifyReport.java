package io.sablewire.cli.verify;

import io.sablewire.core.model.DnsName;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * The outcome of a verification.
 *
 * @param keyCount the rebuilt keys, each of which was compared on every readable node
 * @param differenceCount differing keys, summed over the nodes
 * @param differences descriptions of the first differences
 * @param changingCount the domains that were still changing
 * @param changingDomains the first of those domains
 * @param errors the nodes and domains that could not be verified
 */
public record VerifyReport(
    int nodeCount,
    long domainCount,
    long keyCount,
    long differenceCount,
    List<String> differences,
    long changingCount,
    List<DnsName> changingDomains,
    List<String> errors,
    Duration elapsed) {
  public static final int IDENTICAL = 0;
  public static final int DIFFERENT = 1;
  public static final int INCOMPLETE = 2;
  public static final int CHANGING = 3;

  public int getExitCode() {
    if (differenceCount > 0) {
      return DIFFERENT;
    }
    if (!errors.isEmpty()) {
      return INCOMPLETE;
    }
    return changingCount > 0 ? CHANGING : IDENTICAL;
  }

  public boolean isIdentical() {
    return getExitCode() == IDENTICAL;
  }

  /** Returns one line for each finding, then a summary line. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    differences.forEach(line -> text.append("differs: ").append(line).append('\n'));
    errors.forEach(line -> text.append("error: ").append(line).append('\n'));
    changingDomains.forEach(domain -> text.append("changing: ").append(domain).append('\n'));
    String verdict =
        switch (getExitCode()) {
          case IDENTICAL -> "identical";
          case DIFFERENT -> "different";
          case CHANGING -> "still changing";
          default -> "incomplete";
        };
    return text
        + String.format(
            Locale.ROOT,
            "%s: nodes=%d domains=%d keys=%d differing_keys=%d changing_domains=%d seconds=%.1f",
            verdict,
            nodeCount,
            domainCount,
            keyCount,
            differenceCount,
            changingCount,
            elapsed.toMillis() / 1000.0);
  }
}
