package io.sablewire.core.plan;

import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.NameKey;
import java.util.Set;

/**
 * The keys of one zone that a build recomputes. Every kind above {@code NAMES} also recomputes the
 * domain key.
 *
 * @param names edited names. A full scope keeps them, because an unverified zone gets them at once.
 */
public record BuildScope(ScopeKind kind, Set<NameKey> names) {
  public BuildScope {
    names = kind == ScopeKind.PURGE ? Set.of() : ImmutableSet.copyOf(names);
  }

  public static BuildScope of(ScopeKind kind) {
    return new BuildScope(kind, Set.of());
  }

  /** Returns the smallest scope that covers both. Associative, commutative and idempotent. */
  public BuildScope join(BuildScope other) {
    return new ScopeAccumulator().add(this).add(other).toScope();
  }
}
