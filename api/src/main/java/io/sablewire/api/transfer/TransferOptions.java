package io.sablewire.api.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Setting;
import io.sablewire.runtime.UsageException;
import io.sablewire.runtime.dns.AddressPolicy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Option;

/** The flags of an API node that concern other name servers. */
public final class TransferOptions {
  @Option(
      names = "--allowed-networks",
      paramLabel = "CIDR",
      split = ",",
      description =
          "Networks that are not public, but in which customers may name servers, such as notify_targets. Default: none.")
  List<String> allowedNetworks = List.of();

  public AddressPolicy createAddressPolicy() {
    try {
      return new AddressPolicy(allowedNetworks);
    } catch (IllegalArgumentException e) {
      throw new UsageException("Invalid --allowed-networks: %s", String.valueOf(e.getMessage()));
    }
  }

  /** Returns a decorator that refuses the settings whose addresses the policy does not allow. */
  public UnaryOperator<ZoneWriter> createAddressCheck() {
    AddressPolicy policy = createAddressPolicy();
    return writer ->
        request ->
            findForbiddenTarget(request, policy)
                .map(
                    target ->
                        new WriteException(
                            WriteException.Reason.INVALID,
                            "Invalid setting notify_targets: %s is not a public address, and the operator has not allowed its network (--allowed-networks)"
                                .formatted(target)))
                .map(CompletableFuture::<WriteResult>failedFuture)
                .orElseGet(() -> writer.submit(request));
  }

  private static Optional<String> findForbiddenTarget(WriteRequest request, AddressPolicy policy) {
    return switch (request) {
      case WriteRequest.CreateZone create -> findForbiddenTarget(create.settings(), policy);
      case WriteRequest.UpdateZone update -> findForbiddenTarget(update.settings(), policy);
      case WriteRequest.DryRun dryRun -> findForbiddenTarget(dryRun.request(), policy);
      default -> Optional.empty();
    };
  }

  private static Optional<String> findForbiddenTarget(JsonNode settings, AddressPolicy policy) {
    return settings
        .path(Setting.NOTIFY_TARGETS.toString())
        .valueStream()
        .map(JsonNode::asText)
        .filter(target -> !policy.allowsHost(HostAndPort.fromString(target).getHost()))
        .findFirst();
  }
}
