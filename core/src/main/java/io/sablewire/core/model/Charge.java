package io.sablewire.core.model;

import java.util.List;

/**
 * The account and the size of a change. Only events carry it. It affects the order and the grouping
 * of builds, but never their scope.
 *
 * @param account the zone's account; empty if unknown, as for the events of internal products
 * @param nameCount the edited names, including those that the event does not list
 * @param valueBytes the RDATA at those names after the edit, all of which a build reads and writes
 */
public record Charge(String account, int nameCount, int valueBytes) {
  public static final Charge NONE = new Charge("", 0, 0);

  public static Charge of(String account, int nameCount, List<NameRecords> records) {
    long valueBytes = 0;
    for (NameRecords name : records) {
      valueBytes += name.getRdataBytes();
    }
    return new Charge(account, nameCount, (int) Math.min(valueBytes, Integer.MAX_VALUE));
  }
}
