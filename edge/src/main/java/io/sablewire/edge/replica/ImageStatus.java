package io.sablewire.edge.replica;

import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.DnsName;
import java.util.List;
import java.util.Map;

/**
 * Which of the images of a replica's newest state the node lacks. Immutable.
 *
 * @param missingImages the pointers whose files are absent, live ones first. Several may name one
 *     file.
 * @param incompleteDomains each domain whose owner's live image is absent, and the position of the
 *     pin that answers for it, or {@link #NO_PIN}
 */
public record ImageStatus(List<ImagePointer> missingImages, Map<DnsName, Long> incompleteDomains) {
  /** Queries for the domain get SERVFAIL. */
  public static final long NO_PIN = 0;

  public static final ImageStatus COMPLETE = new ImageStatus(List.of(), Map.of());
}
