package io.sablewire.cli.verify;

import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.model.DnsName;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the findings of a verification in bounded memory. Thread-safe. */
final class Findings {
  private static final int MAX_LISTED_COUNT = 100;
  private static final int MAX_RETRIED_DOMAINS = 1_000_000;

  private final Set<String> differences = new TreeSet<>();
  private final Set<String> errors = new TreeSet<>();
  private final Set<DnsName> changingDomains = new HashSet<>();
  private long differenceCount;
  private long untrackedChangingCount;
  private @Nullable DnsName lastUntrackedDomain;

  AuditListener createListener(String nodeName) {
    return new AuditListener() {
      @Override
      public void onDifferences(List<Difference> found) {
        addDifferences(nodeName, found);
      }

      @Override
      public void onChanging(DnsName domain) {
        addChanging(domain);
      }
    };
  }

  private synchronized void addDifferences(String nodeName, List<Difference> found) {
    for (Difference difference : found) {
      if (differences.size() >= MAX_LISTED_COUNT
          || differences.add("node=" + nodeName + " " + difference)) {
        differenceCount++;
      }
    }
  }

  private synchronized void addChanging(DnsName domain) {
    if (changingDomains.size() < MAX_RETRIED_DOMAINS) {
      changingDomains.add(domain);
    } else if (!changingDomains.contains(domain) && !domain.equals(lastUntrackedDomain)) {
      lastUntrackedDomain = domain;
      untrackedChangingCount++;
    }
  }

  synchronized boolean isChanging(DnsName domain) {
    return changingDomains.contains(domain);
  }

  synchronized void addError(String error) {
    if (errors.size() < MAX_LISTED_COUNT) {
      errors.add(error);
    }
  }

  /** Returns whether comparing the changing domains again can still make the result identical. */
  synchronized boolean isWorthRetrying() {
    return !changingDomains.isEmpty()
        && untrackedChangingCount == 0
        && differenceCount == 0
        && errors.isEmpty();
  }

  synchronized List<DnsName> removeChangingDomains() {
    List<DnsName> domains = List.copyOf(changingDomains);
    changingDomains.clear();
    return domains;
  }

  synchronized VerifyReport createReport(
      int nodeCount, long domainCount, long keyCount, Duration elapsed) {
    return new VerifyReport(
        nodeCount,
        domainCount,
        keyCount,
        differenceCount,
        List.copyOf(differences),
        changingDomains.size() + untrackedChangingCount,
        changingDomains.stream().sorted().limit(MAX_LISTED_COUNT).toList(),
        List.copyOf(errors),
        elapsed);
  }
}
