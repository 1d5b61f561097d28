package io.sablewire.launcher.node;

import com.google.common.collect.Sets;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The key file of {@link SecretCipher}. Unlike a {@link Secret} it cannot be replaced, so no key is
 * generated while a copy exists, and no copy is overwritten that holds a key which the source
 * lacks.
 */
public final class EncryptionKeyFile {
  public static final String FILE_NAME = "encryption-key";

  /** The derived keys that edge nodes get, which decrypt DNSSEC keys and no TSIG secret. */
  static final String DNSSEC_FILE_NAME = "dnssec-key";

  /** The token that drains one edge node, and that no other edge node can derive. */
  static final String DRAIN_TOKEN_FILE_NAME = "drain-token";

  private EncryptionKeyFile() {}

  /** Creates the file in {@code secrets} if it is new, and copies it to the nodes that need it. */
  public static void distributeKeys(
      Path secrets, List<NodeSpec> nodes, Function<NodeSpec, Path> resolveDirectory)
      throws IOException {
    Path source = secrets.resolve(FILE_NAME);
    List<Path> copies =
        nodes.stream()
            .filter(EncryptionKeyFile::isNeededBy)
            .map(node -> resolveDirectory.apply(node).resolve(FILE_NAME))
            .toList();
    Set<String> keyIds = readKeyIds(source);
    for (Path copy : copies) {
      Set<String> missingIds = Sets.difference(readKeyIds(copy), keyIds);
      if (!missingIds.isEmpty()) {
        throw new UsageException(
            "file=%s lacks key_ids=%s, under which secrets may be encrypted. Append file=%s to it,"
                + " or delete the nodes' copies to discard those keys",
            source, missingIds, copy);
      }
    }
    if (keyIds.isEmpty()) {
      PrivateFiles.write(source, SecretCipher.generateKeyFile());
    }
    for (Path copy : copies) {
      PrivateFiles.write(copy, Files.readString(source));
    }
    SecretCipher cipher = SecretCipher.readKeyFile(source);
    String dnssecKeys = cipher.formatDnssecKeyFile();
    for (NodeSpec node : nodes) {
      if (node.role() == Role.EDGE) {
        PrivateFiles.write(resolveDirectory.apply(node).resolve(DNSSEC_FILE_NAME), dnssecKeys);
        PrivateFiles.write(
            resolveDirectory.apply(node).resolve(DRAIN_TOKEN_FILE_NAME),
            cipher.deriveDrainTokens(node.name()).getFirst().value() + "\n");
      }
    }
  }

  static boolean isNeededBy(NodeSpec node) {
    return node.role() == Role.API;
  }

  private static Set<String> readKeyIds(Path file) {
    return Files.exists(file) ? SecretCipher.readKeyFile(file).getKeyIds() : Set.of();
  }
}
