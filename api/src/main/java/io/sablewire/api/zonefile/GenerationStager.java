package io.sablewire.api.zonefile;

import io.sablewire.api.write.JobCommit;
import io.sablewire.api.write.ZoneTarget;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Has the image of a revert's generation distributed before the write that makes it live. */
@FunctionalInterface
public interface GenerationStager {
  /** Commits at once, so a large zone is held until a builder has caught up. */
  GenerationStager NONE = (_, _, _, committer) -> committer.commitGeneration(null);

  @FunctionalInterface
  interface Committer {
    /** Submits the write, with {@code job} if there is one, and returns its version. */
    long commitGeneration(@Nullable JobCommit job) throws SQLException;
  }

  /** Returns the result of {@code committer}. */
  long stageAndCommit(ZoneTarget target, long generation, long rrsetCount, Committer committer)
      throws SQLException, InterruptedException;
}
