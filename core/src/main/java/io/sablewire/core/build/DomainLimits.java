package io.sablewire.core.build;

/**
 * The limits of one attempt for a domain's owner and for its other zones, which any account can
 * create. They differ only in their row counts.
 */
record DomainLimits(BuildLimits owner, BuildLimits others) {
  BuildLimits selectLimits(boolean isOwner) {
    return isOwner ? owner : others;
  }

  DomainLimits limitNames(int nameCount) {
    return new DomainLimits(owner.limitNames(nameCount), others.limitNames(nameCount));
  }
}
