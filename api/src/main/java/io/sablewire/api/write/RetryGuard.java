package io.sablewire.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.write.RequestId;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a late or repeated copy of a write from undoing its client's later writes. See
 * journal/idempotency.md.
 *
 * @param requestId null if the client sent no idempotency key
 * @param deadlineEpochMillis the time on the database's clock after which the write cannot commit
 * @param arrivalNanos the start of the request's timeout, from {@link ArrivalClock}; null for the
 *     time of its submission
 * @param watermark null unless another node has forwarded the write
 */
public record RetryGuard(
    @Nullable RequestId requestId,
    long deadlineEpochMillis,
    @Nullable Long arrivalNanos,
    CredentialCheck credential,
    @Nullable Watermark watermark) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final RetryGuard NONE = new RetryGuard(null, NO_DEADLINE);

  private static final int UUID_LENGTH = 36;
  private static final long ID_SALT = new SecureRandom().nextLong();

  public RetryGuard(@Nullable RequestId requestId, long deadlineEpochMillis) {
    this(requestId, deadlineEpochMillis, null, CredentialCheck.NONE);
  }

  public RetryGuard(
      @Nullable RequestId requestId,
      long deadlineEpochMillis,
      @Nullable Long arrivalNanos,
      CredentialCheck credential) {
    this(requestId, deadlineEpochMillis, arrivalNanos, credential, null);
  }

  public Actor actor() {
    return credential.actor();
  }

  /** Returns the guard of a write that follows a long preparation. */
  public RetryGuard restartTimeout() {
    return new RetryGuard(
        requestId, deadlineEpochMillis, ArrivalClock.getShared().getArrivalNanos(), credential);
  }

  /** Returns the start of the timeout of a request that is submitted now. */
  long resolveArrivalNanos() {
    return arrivalNanos != null ? arrivalNanos : ArrivalClock.getShared().getArrivalNanos();
  }

  /**
   * Hashes an idempotency key. The id of a version 7 UUID keeps its time prefix, so that the index
   * of request ids is read and written only at its cached end.
   *
   * @param scope the account and the zone; the same key in another scope is another request
   */
  public static RequestId createRequestId(String key, String scope, int fingerprint) {
    ByteBuffer hash =
        ByteBuffer.wrap(Hashing.sha256().hashBytes((scope + '\n' + key).getBytes(UTF_8)).asBytes());
    long highBits = hash.getLong();
    if (isTimeOrderedUuid(key)) {
      long millis =
          HexFormat.fromHexDigitsToLong(key, 0, 8) << 16 | HexFormat.fromHexDigits(key, 9, 13);
      highBits = millis << 16 | (highBits & 0xffff);
    }
    return new RequestId(new UUID(highBits, hash.getLong()), fingerprint);
  }

  /** Returns a new id that starts with the time, for a write that has no client. */
  public static RequestId generateRequestId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long highBits = System.currentTimeMillis() << 16 | random.nextInt(1 << 16);
    return new RequestId(new UUID(highBits, random.nextLong() ^ ID_SALT), 0);
  }

  private static boolean isTimeOrderedUuid(String key) {
    if (key.length() != UUID_LENGTH || !key.startsWith("-7", 13)) {
      return false;
    }
    for (int i = 0; i < 13; i++) {
      if (i != 8 && !HexFormat.isHexDigit(key.charAt(i))) {
        return false;
      }
    }
    return true;
  }
}
