package io.sablewire.api.dnssec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.model.Setting;
import java.util.concurrent.CompletableFuture;

/** Adds a {@link KeyCommand} to each request that patches the setting {@code dnssec}. */
public record SwitchingWriter(ZoneWriter delegate, KeyGenerator generator) implements ZoneWriter {

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    return delegate.submit(addCommand(request));
  }

  private WriteRequest addCommand(WriteRequest request) {
    return switch (request) {
      case WriteRequest.CreateZone create when switchesSigning(create.settings()) ->
          new WriteRequest.CreateZone(
              create.domain(),
              create.account(),
              create.status(),
              addCommand(create.settings()),
              create.allowsTakeover(),
              create.guard(),
              create.isAbandoned());
      case WriteRequest.UpdateZone update when switchesSigning(update.settings()) ->
          new WriteRequest.UpdateZone(
              update.target(),
              update.status(),
              addCommand(update.settings()),
              update.allowsTakeover());
      case WriteRequest.DryRun(WriteRequest.ZoneWrite write) ->
          new WriteRequest.DryRun((WriteRequest.ZoneWrite) addCommand(write));
      default -> request;
    };
  }

  private ObjectNode addCommand(ObjectNode patch) {
    JsonNode value = patch.path(Setting.DNSSEC.toString());
    KeyCommand command =
        value.booleanValue()
            ? new KeyCommand.SwitchOn(generator.generateKeySet())
            : new KeyCommand.SwitchOff();
    return patch.deepCopy().setAll(command.toPatch());
  }

  private static boolean switchesSigning(ObjectNode patch) {
    return patch.has(Setting.DNSSEC.toString());
  }
}
