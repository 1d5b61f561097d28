package io.sablewire.api.auth;

import org.jspecify.annotations.Nullable;

/**
 * An authenticated client.
 *
 * @param account the only account whose zones the client can access, or null for the operator
 */
public record Principal(@Nullable String account) {
  public static final Principal OPERATOR = new Principal(null);

  public boolean isOperator() {
    return account == null;
  }

  public boolean canAccess(String zoneAccount) {
    return account == null || account.equals(zoneAccount);
  }
}
