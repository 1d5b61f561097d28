package io.sablewire.edge.replica;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.store.proto.LogFormat.Build;
import io.sablewire.store.proto.LogFormat.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the states and builds that a replica stores beside its edge keys. */
public final class SnapshotLists {
  private SnapshotLists() {}

  /** Passes each domain that has open work to {@code consumer}. */
  static void visitOpenWork(ReplicaSnapshot snapshot, Consumer<DnsName> consumer) {
    snapshot.storedKeys.scanRange(
        null,
        ReplicaKeys.getPrefixRange(ReplicaKeys.OPEN_WORK_PREFIX),
        (key, _) -> {
          consumer.accept(ReplicaKeys.decodeOpenWorkKey(key));
          return true;
        });
  }

  /** Lists the states with open work after {@code after}, by partition and then by name. */
  public static List<State> listOpenWork(
      ReplicaSnapshot snapshot,
      Collection<Integer> partitions,
      @Nullable DnsName after,
      int maxCount) {
    Bytes from = after == null ? Bytes.EMPTY : ReplicaKeys.getOpenWorkKey(after).getSuccessor();
    List<State> states = new ArrayList<>();
    for (int partition : new TreeSet<>(partitions)) {
      if (states.size() == maxCount) {
        break;
      }
      KeyRange range = ReplicaKeys.getPrefixRange(ReplicaKeys.getOpenWorkPrefix(partition));
      snapshot.storedKeys.scanRange(
          null,
          new KeyRange(Comparators.max(from, range.from()), range.to()),
          (key, _) -> {
            states.add(snapshot.readState(ReplicaKeys.decodeOpenWorkKey(key)));
            return states.size() < maxCount;
          });
    }
    return states;
  }

  /** Lists all states after {@code after}, in key order. */
  public static List<State> listStates(
      ReplicaSnapshot snapshot, @Nullable DnsName after, int maxCount) {
    KeyRange all = ReplicaKeys.getPrefixRange(ReplicaKeys.STATE_PREFIX);
    List<State> states = new ArrayList<>();
    snapshot.storedKeys.scanRange(
        null,
        after == null ? all : new KeyRange(ReplicaKeys.getStateKey(after).getSuccessor(), all.to()),
        (_, value) ->
            states.add(snapshot.storedKeys.parseValue(State.parser(), value))
                && states.size() < maxCount);
    return states;
  }

  /** Lists a zone's builds, newest first. */
  public static List<Build> listBuilds(ReplicaSnapshot snapshot, long zoneId, int maxCount) {
    List<Build> builds = new ArrayList<>();
    snapshot.storedKeys.scanRange(
        snapshot.replica.builds,
        new KeyRange(
            Bytes.wrap(Longs.toByteArray(zoneId)),
            Bytes.wrap(ReplicaKeys.getBuildKey(zoneId, 0)).getSuccessor()),
        (_, value) ->
            builds.add(snapshot.storedKeys.parseValue(Build.parser(), value))
                && builds.size() < maxCount);
    return builds;
  }
}
