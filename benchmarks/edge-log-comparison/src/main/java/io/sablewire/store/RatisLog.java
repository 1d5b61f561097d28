package io.sablewire.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.client.RaftClientConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** A log among the roots on Apache Ratis, over gRPC with TLS. Each frame is one entry. */
final class RatisLog implements FrameLog {
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new java.util.UUID(0, 1));

  private final RaftClient client;

  RatisLog(RootSettings settings) {
    client =
        RaftClient.newBuilder()
            .setRaftGroup(createGroup(settings))
            .setProperties(createProperties())
            .setParameters(createTlsParameters(settings.nodeDirectory()))
            .setRetryPolicy(RetryPolicies.retryForeverWithSleep(toDuration(20)))
            .build();
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }

  private static RaftGroup createGroup(RootSettings settings) {
    return RaftGroup.valueOf(
        GROUP_ID,
        IntStream.range(0, ArrivalTimes.ROOT_COUNT)
            .mapToObj(
                i -> RaftPeer.newBuilder().setId("" + i).setAddress(settings.formatAddress(i)))
            .map(RaftPeer.Builder::build)
            .toList());
  }

  private static Parameters createTlsParameters(Path directory) {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        new GrpcTlsConfig(
            directory.resolve("identity.pem").toFile(),
            directory.resolve("identity.pem").toFile(),
            directory.resolve("ca.pem").toFile(),
            false));
    return parameters;
  }

  private static RaftProperties createProperties() {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(500));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(1000));
    RaftClientConfigKeys.Rpc.setRequestTimeout(properties, toDuration(1000));
    RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, toDuration(0));
    RaftServerConfigKeys.Log.setLogMetadataEnabled(
        properties, Boolean.getBoolean("logsCommits"));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("32MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    return properties;
  }

  @Override
  public List<CompletableFuture<Long>> appendFrames(List<byte[]> frames) {
    return frames.stream()
        .map(frame -> client.async().send(Message.valueOf(UnsafeByteOperations.unsafeWrap(frame))))
        .map(reply -> reply.thenApply(result -> result.getLogIndex()))
        .toList();
  }

  /** Runs a root. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    RootSettings settings = RootSettings.parseArguments(arguments);
    ArrivalTimes times = settings.openTimes();
    RaftProperties properties = createProperties();
    RaftServerConfigKeys.setStorageDir(
        properties, List.of(settings.createDataDirectory().toFile()));
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(properties, settings.basePort() + settings.index());
    RaftServer.newBuilder()
        .setServerId(RaftPeerId.valueOf("" + settings.index()))
        .setGroup(createGroup(settings))
        .setProperties(properties)
        .setParameters(createTlsParameters(settings.nodeDirectory()))
        .setOption(RaftStorage.StartupOption.RECOVER)
        .setStateMachine(
            new BaseStateMachine() {
              @Override
              public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
                times.recordFrame(settings.index(), transaction.getLogEntry().getIndex());
                updateLastAppliedTermIndex(
                    transaction.getLogEntry().getTerm(), transaction.getLogEntry().getIndex());
                return CompletableFuture.completedFuture(Message.EMPTY);
              }

              @Override
              public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
                if (member.getPeerId().equals(leader)) {
                  times.setLeaderIndex(settings.index());
                }
              }
            })
        .build()
        .start();
    Thread.currentThread().join();
  }
}
