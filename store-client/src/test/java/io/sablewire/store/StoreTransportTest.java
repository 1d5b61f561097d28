package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import io.sablewire.store.proto.StoreGrpc;
import io.sablewire.store.proto.StoreRpc.ReadReply;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.vertx.core.Vertx;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class StoreTransportTest {
  private static final String HOST = "127.0.0.1";
  private static final long POSITION = 7;

  @TempDir Path directory;

  @Test
  void acceptsATrustedCertificateForTheHost() throws Exception {
    TlsFiles files = createCertificate(HOST);
    assertThat(readPosition(files, files.certificate())).isEqualTo(POSITION);
  }

  @Test
  void refusesACertificateForAnotherHost() throws Exception {
    TlsFiles files = createCertificate("127.0.0.2");
    assertThatThrownBy(() -> readPosition(files, files.certificate()))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    TlsFiles files = createCertificate(HOST);
    Path otherAuthority = createCertificate("127.0.0.2").certificate();
    assertThatThrownBy(() -> readPosition(files, otherAuthority))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  private TlsFiles createCertificate(String address) throws Exception {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=edge -addext subjectAltName=IP:%1$s"
            + " -keyout %1$s.key -out %1$s.pem";
    ProcessBuilder openssl = new ProcessBuilder(command.formatted(address).split(" "));
    assertThat(openssl.directory(directory.toFile()).start().waitFor()).isZero();
    Path certificate = directory.resolve(address + ".pem");
    return new TlsFiles(certificate, directory.resolve(address + ".key"), certificate);
  }

  private static long readPosition(TlsFiles serverFiles, Path trustedAuthority) throws Exception {
    StoreTransport transport = new StoreTransport(Token.generate(), trustedAuthority);
    StoreGrpc.StoreImplBase service =
        new StoreGrpc.StoreImplBase() {
          @Override
          public void read(ReadRequest request, StreamObserver<ReadReply> responses) {
            responses.onNext(ReadReply.newBuilder().setPosition(POSITION).build());
            responses.onCompleted();
          }
        };
    Vertx vertx = Vertx.vertx();
    KeyManagerFactory keys = serverFiles.readKeyManagers(vertx);
    vertx.close().await();
    Server server =
        transport.startServer(HostAndPort.fromParts(HOST, 0), Optional.of(keys), List.of(service));
    ManagedChannel channel = transport.openChannel(HostAndPort.fromParts(HOST, server.getPort()));
    try {
      return StoreGrpc.newBlockingStub(channel)
          .read(ReadRequest.getDefaultInstance())
          .getPosition();
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
