package io.sablewire.core.plan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.sablewire.core.model.NameKey;
import java.util.HashSet;
import java.util.Set;

/** The join of many scopes, computed in time that is linear in their names. */
public final class ScopeAccumulator {
  private final Set<NameKey> names = new HashSet<>();
  private ScopeKind kind = ScopeKind.NAMES;

  @CanIgnoreReturnValue
  public ScopeAccumulator add(BuildScope scope) {
    kind = kind.join(scope.kind());
    names.addAll(scope.names());
    return this;
  }

  public BuildScope toScope() {
    return new BuildScope(kind, names);
  }
}
