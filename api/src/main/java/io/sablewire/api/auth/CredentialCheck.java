package io.sablewire.api.auth;

import io.sablewire.core.model.Bytes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request's authentication when its write is about to commit.
 *
 * @param tokenHash lets another API node repeat the check; null unless it is of an account token
 */
public record CredentialCheck(@Nullable Bytes tokenHash, Supplier<State> stateSupplier) {
  public static final CredentialCheck NONE = new CredentialCheck(null, () -> State.VALID);

  /** What a recent lookup has found. */
  public enum State {
    VALID,
    /** The credential is revoked or has expired. */
    INVALID,
    /** There is no recent result, and a lookup is running. */
    UNKNOWN
  }

  /** Does not block. */
  public State getState() {
    return stateSupplier.get();
  }
}
