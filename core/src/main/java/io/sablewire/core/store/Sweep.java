package io.sablewire.core.store;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import org.jspecify.annotations.Nullable;

/**
 * An open full build of a zone that does not fit one batch.
 *
 * @param startVersion the domain version at the newest full trigger. A range counts toward that
 *     trigger only if the database and the store were both read at or after it.
 * @param unlistedVersion edits up to this version may have names that only the sweep writes; 0 if
 *     none
 * @param passId the sequence of the batch that began {@code pass}
 * @param cursor the name keys below it are done in {@code pass}
 * @param nextPass repeats the keys that {@code pass} visited before the newest trigger
 * @param expectedRows an estimate of {@code build.rowsRead} at the end; 0 if unknown
 * @param isLogged false if a builder without {@link UndoLog}s opened or continued the sweep
 */
public record Sweep(
    long startVersion,
    long unlistedVersion,
    long passId,
    Bytes cursor,
    Pass pass,
    @Nullable Pass nextPass,
    long expectedRows,
    BuildRecord build,
    boolean isLogged) {
  /** The apex is written by the batch that triggers a sweep, so passes start after it. */
  public static final Bytes FIRST_KEY = NameKey.APEX.bytes().getSuccessor();

  public static Sweep open(BuildRecord build, long expectedRows, long importVersion) {
    Pass pass = new Pass(build.fromVersion() + 1, NameKey.UPPER_BOUND, importVersion);
    return new Sweep(
        build.toVersion(), 0, build.sequence(), FIRST_KEY, pass, null, expectedRows, build, true);
  }

  public long zoneId() {
    return build.zoneId();
  }

  /** Returns whether an import at or before {@code version} is unfinished. */
  public boolean hasImportThrough(long version) {
    return pass.importVersion() <= version
        || (nextPass != null && nextPass.importVersion() <= version);
  }

  /**
   * Returns false if only requested rebuilds and settings are unfinished, which change no record.
   */
  public boolean hasImport() {
    return hasImportThrough(Pass.NO_IMPORT - 1);
  }

  public boolean isInFirstPass() {
    return passId == build.sequence();
  }

  /** Returns whether an unfinished import may have replaced values that no undo log restores. */
  public boolean hasUnloggedWrites() {
    return !isLogged && hasImport() && !(isInFirstPass() && cursor.equals(FIRST_KEY));
  }

  /** Returns the fraction done, below 1. */
  public double getProgress() {
    return expectedRows <= 0 ? 0 : Math.min(0.99, (double) build.rowsRead() / expectedRows);
  }

  /**
   * Extends the sweep over all names, from its cursor on and wrapping around, for a trigger in
   * ({@code fromVersion}, {@code toVersion}].
   */
  public Sweep extend(long fromVersion, long toVersion, long zoneRows, long importVersion) {
    Pass repeat =
        nextPass == null
            ? new Pass(fromVersion + 1, cursor, importVersion)
            : new Pass(
                nextPass.firstVersion(), cursor, Math.min(importVersion, nextPass.importVersion()));
    return new Sweep(
        toVersion,
        unlistedVersion,
        passId,
        cursor,
        pass.withEnd(NameKey.UPPER_BOUND),
        repeat,
        build.rowsRead() + zoneRows,
        build,
        isLogged || (importVersion != Pass.NO_IMPORT && !hasUnloggedWrites()));
  }

  /**
   * Moves the cursor over a range, and returns null if that completes the sweep.
   *
   * <p>A range that was read before the newest trigger still advances {@code pass}, so repeated
   * triggers cannot stall it; {@code nextPass} then covers the range again.
   */
  public @Nullable Sweep advance(Bytes rangeEnd, long rangeStartVersion, long sequence) {
    Pass repeat =
        nextPass != null && rangeStartVersion < startVersion
            ? nextPass.withEnd(rangeEnd)
            : nextPass;
    if (rangeEnd.compareTo(pass.end()) < 0) {
      return new Sweep(
          startVersion,
          unlistedVersion,
          passId,
          rangeEnd,
          pass,
          repeat,
          expectedRows,
          build,
          isLogged);
    }
    if (repeat == null || repeat.end().equals(FIRST_KEY)) {
      return null;
    }
    // A trigger with unlisted names has importVersion=0, so another pass has none to write.
    long remainingUnlistedVersion = repeat.importVersion() == 0 ? unlistedVersion : 0;
    return new Sweep(
        startVersion,
        remainingUnlistedVersion,
        sequence,
        FIRST_KEY,
        repeat,
        null,
        expectedRows,
        build,
        isLogged);
  }

  /** Records that the names of some edits up to the start version are unknown. */
  public Sweep coverUnlistedNames() {
    return new Sweep(
        startVersion, startVersion, passId, cursor, pass, nextPass, expectedRows, build, isLogged);
  }

  public Sweep withBuild(BuildRecord newBuild) {
    return new Sweep(
        startVersion,
        unlistedVersion,
        passId,
        cursor,
        pass,
        nextPass,
        expectedRows,
        newBuild,
        isLogged);
  }
}
