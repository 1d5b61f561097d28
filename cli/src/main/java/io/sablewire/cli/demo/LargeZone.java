package io.sablewire.cli.demo;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteSource;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The demo's large zone, in which each host has one address before the rewrite and one after. */
record LargeZone(String id, String domain, int recordCount) {
  static String getOldAddress(int hostIndex) {
    return "198.51.100." + hostIndex % 256;
  }

  static String getNewAddress(int hostIndex) {
    return "203.0.113." + hostIndex % 256;
  }

  String getName(int hostIndex) {
    return "host" + hostIndex + "." + domain;
  }

  ByteSource createFile(IntFunction<String> addresses) {
    return ByteSource.wrap(
        IntStream.range(0, recordCount)
            .mapToObj(index -> "host" + index + " 60 A " + addresses.apply(index) + "\n")
            .collect(Collectors.joining())
            .getBytes(US_ASCII));
  }
}
