package io.sablewire.core.build;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads the edge store. Implementations block, and throw if no node can answer. */
public interface StoreReader {
  /** Reads everything in {@code query} from one snapshot at or after its {@code minPosition}. */
  Result read(Query query);

  /** Starts {@link #read}. The returned supplier waits for its result, and is called once. */
  default Supplier<Result> startRead(Query query) {
    return () -> read(query);
  }

  /**
   * Returns whether the store began empty after the loss of an earlier log, whose versions it may
   * lack. A domain's first sequence is 0 only in a first log.
   */
  default boolean hasRestartedLog() {
    DomainState absent =
        read(Query.ofDomains(0, List.of(DnsName.parse("never-built.sablewire.invalid"))))
            .states()
            .getFirst();
    return absent.version().number() == 0 && absent.sequence() > 0;
  }

  /**
   * Domain states, keys and ranges to read together.
   *
   * @param maxValueBytes larger values of {@code keys} throw {@link ReadLimitException}; 0 selects
   *     the store's own limit
   * @param limitsTombstones whether a page ends, even without progress, at a long run of deleted
   *     keys
   */
  record Query(
      long minPosition,
      List<DnsName> domains,
      List<Bytes> keys,
      List<RangeQuery> ranges,
      long maxValueBytes,
      boolean limitsTombstones) {
    public Query(
        long minPosition, List<DnsName> domains, List<Bytes> keys, List<RangeQuery> ranges) {
      this(minPosition, domains, keys, ranges, 0, false);
    }

    public static Query ofDomains(long minPosition, List<DnsName> domains) {
      return new Query(minPosition, domains, List.of(), List.of());
    }
  }

  /** Asks for the first keys of a range. */
  record RangeQuery(KeyRange range, int maxKeys) {}

  /**
   * The first keys of a range, in order.
   *
   * @param next where the unread part begins, or the range's end if all was read. A page may stop
   *     before {@code maxKeys} to bound its bytes, but the first page of a result makes progress.
   */
  record Page(List<KeyValue> entries, Bytes next) {}

  /**
   * The answer to a query. {@code states} and {@code pages} follow the query's order; an unknown
   * domain has {@link DomainState#createEmpty}. {@code values} leaves out absent keys.
   */
  record Result(
      long position, List<DomainState> states, Map<Bytes, Bytes> values, List<Page> pages) {}
}
