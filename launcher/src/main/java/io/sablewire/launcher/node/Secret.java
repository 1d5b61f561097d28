package io.sablewire.launcher.node;

import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** A generated credential. Each node's directory holds only those that its role needs. */
public enum Secret {
  OPERATOR_TOKEN,
  CLUSTER_TOKEN,
  APPEND_TOKEN,
  DATABASE_PASSWORD,
  KAFKA_PASSWORD;

  /** Nodes only verify the operator token, so they get its hash instead. */
  static final String OPERATOR_TOKEN_HASH_FILE = "operator-token-sha256";

  public Path resolveFile(Path directory) {
    return directory.resolve(name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }

  public String readValue(Path directory) {
    return Token.read(name(), resolveFile(directory)).value();
  }

  /** Generates the secrets that {@code directory} lacks. */
  public static void generateMissing(Path directory) throws IOException {
    for (Secret secret : values()) {
      if (!Files.exists(secret.resolveFile(directory))) {
        PrivateFiles.write(secret.resolveFile(directory), Token.generate().value() + "\n");
      }
    }
  }

  /** Copies the secrets that {@code node} needs from {@code directory} to {@code nodeDirectory}. */
  public static void copyForNode(NodeSpec node, Path directory, Path nodeDirectory)
      throws IOException {
    for (Secret secret : values()) {
      if (secret.isNeededBy(node)) {
        PrivateFiles.write(secret.resolveFile(nodeDirectory), secret.readValue(directory) + "\n");
      }
    }
    if (node.role().isApplication()) {
      PrivateFiles.write(
          nodeDirectory.resolve(OPERATOR_TOKEN_HASH_FILE),
          TokenHash.compute(OPERATOR_TOKEN.readValue(directory)) + "\n");
    }
  }

  private boolean isNeededBy(NodeSpec node) {
    Role role = node.role();
    return switch (this) {
      case OPERATOR_TOKEN -> false;
      case CLUSTER_TOKEN -> role.isApplication();
      case APPEND_TOKEN -> role == Role.BUILDER || (role == Role.EDGE && !node.relay());
      case DATABASE_PASSWORD -> role == Role.API || role == Role.BUILDER || role == Role.DATABASE;
      case KAFKA_PASSWORD -> role == Role.LOG || (role.isApplication() && !node.relay());
    };
  }
}
