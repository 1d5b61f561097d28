package io.sablewire.api.secondary;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.net.InetAddresses;
import io.sablewire.api.secondary.TransferException.UnreachableException;
import io.sablewire.runtime.dns.AddressPolicy;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Resolves the hosts of primaries to the addresses that the policy allows. Thread-safe. */
final class HostResolver {
  private static final int MAX_THREAD_COUNT = 512;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CACHE_TIME = Duration.ofSeconds(10);

  private final AddressPolicy policy;

  // A lookup blocks its thread in the C library, so it must not run on a virtual thread.
  private final Executor threads =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("primary-resolver").daemon().factory());

  private final AsyncLoadingCache<String, List<InetAddress>> addressesByHost;

  HostResolver(AddressPolicy policy) {
    this(policy, HostResolver::lookUpHost);
  }

  HostResolver(AddressPolicy policy, Function<String, List<InetAddress>> lookup) {
    this.policy = policy;
    addressesByHost =
        Caffeine.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(CACHE_TIME)
            .buildAsync(
                (String host, Executor _) ->
                    CompletableFuture.supplyAsync(() -> lookup.apply(host), threads));
  }

  /** Does not block. The result arrives within {@link #TIMEOUT}, and is empty after a failure. */
  CompletableFuture<List<InetAddress>> startLookup(String host) {
    CompletableFuture<List<InetAddress>> addresses;
    try {
      addresses =
          InetAddresses.isInetAddress(host)
              ? CompletableFuture.completedFuture(List.of(InetAddresses.forString(host)))
              : addressesByHost.get(host);
    } catch (RejectedExecutionException e) {
      addresses = CompletableFuture.failedFuture(e);
    }
    return addresses
        .exceptionally(_ -> List.of())
        .thenApply(all -> all.stream().filter(policy::allowsAddress).toList())
        .completeOnTimeout(List.of(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns at least one address, or throws {@link UnreachableException}. */
  List<InetAddress> resolveHost(String host) {
    // One message for both causes, so that a customer cannot probe the names of a private network.
    List<InetAddress> allowed = startLookup(host).join();
    if (allowed.isEmpty()) {
      throw new UnreachableException(
          "The host does not resolve to an address that is public or in --allowed-networks");
    }
    return allowed;
  }

  private static List<InetAddress> lookUpHost(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
