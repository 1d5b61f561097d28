package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import java.util.function.Consumer;

/** The proofs of one stored chain. Each method passes the owners of the records that it needs. */
interface DenialChain {
  /** Returns NSEC or NSEC3. */
  int getType();

  /** Proves which types the existing {@code name} has. */
  void proveTypes(NameKey name, Consumer<NameKey> owners);

  /** Proves that only the wildcard of {@code encloser} can match the absent {@code name}. */
  void proveWildcardMatch(NameKey name, NameKey encloser, Consumer<NameKey> owners);

  /** Proves that {@code name} is absent, and what the wildcard of {@code encloser} has, if any. */
  void proveAbsence(NameKey name, NameKey encloser, Consumer<NameKey> owners);
}
