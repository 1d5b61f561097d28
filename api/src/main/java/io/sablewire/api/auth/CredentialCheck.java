package io.sablewire.api.auth;

import com.google.common.base.Stopwatch;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import java.net.InetAddress;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request's authentication when its write is about to commit, or its wait has ended.
 *
 * @param tokenHash lets another API node repeat the check; null unless it is of an account token
 * @param actor who the history names as the author of the write
 */
public record CredentialCheck(
    @Nullable Bytes tokenHash,
    Supplier<State> stateSupplier,
    Supplier<@Nullable Credential> credentialSupplier,
    Actor actor) {
  public static final CredentialCheck NONE = new CredentialCheck(null, () -> State.VALID);

  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LOOKUP_POLL_INTERVAL = Duration.ofMillis(5);

  public CredentialCheck(@Nullable Bytes tokenHash, Supplier<State> stateSupplier) {
    this(tokenHash, stateSupplier, () -> null);
  }

  public CredentialCheck(
      @Nullable Bytes tokenHash,
      Supplier<State> stateSupplier,
      Supplier<@Nullable Credential> credentialSupplier) {
    this(tokenHash, stateSupplier, credentialSupplier, Actor.SYSTEM);
  }

  public CredentialCheck withActor(Actor newActor) {
    return new CredentialCheck(tokenHash, stateSupplier, credentialSupplier, newActor);
  }

  /** Names the client that has authenticated with this credential on this node. */
  public CredentialCheck withClient(@Nullable InetAddress address, Actor.Interface via) {
    Credential credential = findCredential();
    return withActor(
        new Actor(credential == null ? Actor.OPERATOR_ID : credential.id(), address, via));
  }

  /** What a recent lookup has found. */
  public enum State {
    VALID,
    /** The credential is revoked or has expired. */
    INVALID,
    /** Its account is suspended. */
    SUSPENDED,
    /** There is no recent result, and a lookup is running. */
    UNKNOWN
  }

  /** Does not block. */
  public State getState() {
    return stateSupplier.get();
  }

  /** Waits for a recent lookup, and answers 401, 403 or 503 unless its result is {@code VALID}. */
  public void requireValidState() throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(LOOKUP_TIMEOUT) < 0) {
      switch (getState()) {
        case VALID -> {
          return;
        }
        case INVALID -> throw new ApiException(401, "The credential has expired or been revoked");
        case SUSPENDED -> throw new ApiException(403, "The account is suspended");
        case UNKNOWN -> Thread.sleep(LOOKUP_POLL_INTERVAL);
      }
    }
    throw new ApiException(503, "The credential cannot be checked now; retry later");
  }

  /**
   * Returns the credential as of its last lookup. Null for the operator, and for a forwarded write
   * until {@link #getState} has returned {@code VALID}.
   */
  public @Nullable Credential findCredential() {
    return credentialSupplier.get();
  }

  public TokenScope getScope() {
    Credential credential = findCredential();
    return credential == null ? TokenScope.UNLIMITED : credential.scope();
  }
}
