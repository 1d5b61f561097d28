package io.sablewire.runtime;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import java.util.List;

/**
 * How a node tells the failover agents which servers of a shard it cannot connect to: in the {@code
 * application_name} of its probe sessions, which a standby can show without writing. That has at
 * most 63 bytes, so it holds the node's role and a hash of each address.
 */
public final class ReachabilityReports {
  public static final String PREFIX = "sablewire-probe ";

  private ReachabilityReports() {}

  public static String formatReport(String role, List<HostAndPort> unreachableServers) {
    return unreachableServers.stream()
        .map(server -> " " + hashAddress(server))
        .collect(joining("", PREFIX + role, ""));
  }

  /** Returns whether all {@code reports} of some role list {@code server} as unreachable. */
  public static boolean isAnyRoleCutOff(List<String> reports, HostAndPort server) {
    String hash = hashAddress(server);
    return reports.stream()
        .map(report -> Splitter.on(' ').splitToList(report.substring(PREFIX.length())))
        .collect(toMap(List::getFirst, words -> words.contains(hash), Boolean::logicalAnd))
        .containsValue(true);
  }

  private static String hashAddress(HostAndPort server) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(server.toString()).toString();
  }
}
