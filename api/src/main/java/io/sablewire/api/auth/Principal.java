package io.sablewire.api.auth;

import io.sablewire.api.http.ApiException;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneRow;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated client.
 *
 * @param account the only account whose zones the client can access, or null for the operator
 */
public record Principal(@Nullable String account, TokenScope scope, CredentialCheck credential) {
  public static final Principal OPERATOR =
      new Principal(null, TokenScope.UNLIMITED, CredentialCheck.NONE);

  public boolean isOperator() {
    return account == null;
  }

  /** Returns whether the token's limit to zones, if any, includes {@code zoneId}. */
  public boolean canAccessZone(long zoneId) {
    return scope.allowsZone(zoneId);
  }

  /** Answers 403 if the token is limited to zones. {@code action} completes "cannot ...". */
  public void requireAllZones(String action) {
    if (!scope.zoneIds().isEmpty()) {
      throw new ApiException(403, "A token that is limited to zones cannot " + action);
    }
  }

  public boolean canAccess(ZoneRow row) {
    return canAccess(row.account()) && canAccessZone(row.zone().id());
  }

  public boolean canAccess(String zoneAccount) {
    return account == null || account.equals(zoneAccount);
  }
}
