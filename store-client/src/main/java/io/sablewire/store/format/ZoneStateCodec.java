package io.sablewire.store.format;

import com.google.common.collect.Lists;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import io.sablewire.store.proto.LogFormat.OpenSplitBuild;
import io.sablewire.store.proto.LogFormat.OpenSweep;
import io.sablewire.store.proto.LogFormat.State;
import io.sablewire.store.proto.LogFormat.ZoneEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts between the states of a domain's zones and their protobuf messages. */
final class ZoneStateCodec {
  private ZoneStateCodec() {}

  static ZoneEntry.Builder encodeZone(ZoneState zone) {
    ZoneEntry.Builder message = ZoneEntry.newBuilder().setZoneId(zone.zoneId());
    if (zone.sync() instanceof ZoneSync.Delayed open) {
      message
          .setOpenBuild(StoreCodec.encodeBuild(open.build()))
          .setFirstVersion(open.firstVersion());
    }
    if (zone.sync() instanceof ZoneSync.Held held) {
      message.setIsHeld(true).setIsComplete(held.isComplete());
    }
    LiveImage image = zone.image();
    if (image != null) {
      message
          .setLiveImage(encodeImage(image.id(), image.file(), image.nameCount()))
          .setRemainingWrites(image.remainingWrites());
    }
    StagedImage staging = zone.staging();
    if (staging != null) {
      message
          .setStagedImage(encodeImage(staging.id(), staging.file(), staging.nameCount()))
          .setStagedGeneration(staging.generation())
          .setWrittenVersion(staging.writtenVersion())
          .setRebuildVersion(staging.rebuildVersion());
    }
    return message;
  }

  private static ZoneEntry.Image.Builder encodeImage(long id, ImageFile file, long nameCount) {
    return ZoneEntry.Image.newBuilder()
        .setId(id)
        .setHash(StoreCodec.encodeBytes(file.hash()))
        .setSizeBytes(file.sizeBytes())
        .setNameCount(nameCount);
  }

  static List<ZoneState> decodeZones(State state) {
    return state.getSweepsCount() > 0 || state.hasSplitBuild()
        ? migrateOpenWork(state)
        : Lists.transform(state.getZonesList(), ZoneStateCodec::decodeZone);
  }

  private static ZoneState decodeZone(ZoneEntry zone) {
    ZoneSync sync = ZoneSync.CURRENT;
    if (zone.hasOpenBuild()) {
      BuildRecord build = StoreCodec.decodeBuild(zone.getOpenBuild());
      sync =
          zone.getIsHeld()
              ? new ZoneSync.Held(zone.getFirstVersion(), build, zone.getIsComplete())
              : new ZoneSync.Unverified(zone.getFirstVersion(), build);
    }
    ZoneEntry.Image live = zone.getLiveImage();
    ZoneEntry.Image staged = zone.getStagedImage();
    return new ZoneState(
        zone.getZoneId(),
        sync,
        zone.hasLiveImage()
            ? new LiveImage(
                live.getId(), decodeFile(live), live.getNameCount(), zone.getRemainingWrites())
            : null,
        zone.hasStagedImage()
            ? new StagedImage(
                staged.getId(),
                decodeFile(staged),
                staged.getNameCount(),
                zone.getStagedGeneration(),
                zone.getWrittenVersion(),
                zone.getRebuildVersion())
            : null);
  }

  private static ImageFile decodeFile(ZoneEntry.Image image) {
    return new ImageFile(StoreCodec.decodeBytes(image.getHash()), image.getSizeBytes());
  }

  /**
   * Releases up to 9b5ac332 rewrote large zones in place. Where one has stopped in the middle, the
   * zone is held and incomplete, unless the rewrite was only a requested rebuild.
   */
  private static List<ZoneState> migrateOpenWork(State state) {
    SortedMap<Long, ZoneSync> zones = new TreeMap<>();
    BuildRecord build =
        new BuildRecord(
            0,
            state.getSequence(),
            ScopeKind.FULL,
            "left open by an earlier release",
            0,
            0,
            0,
            0,
            0);
    if (state.getRetainedZoneId() != 0) {
      zones.put(state.getRetainedZoneId(), new ZoneSync.Held(0, build, true));
    }
    ZoneSync incomplete = new ZoneSync.Held(0, build, false);
    for (OpenSweep sweep : state.getSweepsList()) {
      long zoneId = sweep.getBuild().getZoneId();
      if (sweep.getPass().getAllowsActivation()
          && (!sweep.hasNextPass() || sweep.getNextPass().getAllowsActivation())) {
        zones.putIfAbsent(zoneId, new ZoneSync.Unverified(0, build));
      } else {
        zones.put(zoneId, incomplete);
      }
    }
    if (state.hasSplitBuild()) {
      List<OpenSplitBuild.ZoneRange> ranges = state.getSplitBuild().getZonesList();
      (ranges.isEmpty()
              ? state.getBuiltZoneIdsList()
              : Lists.transform(ranges, OpenSplitBuild.ZoneRange::getZoneId))
          .forEach(zoneId -> zones.put(zoneId, incomplete));
    }
    return zones.entrySet().stream()
        .map(zone -> ZoneState.createDefault(zone.getKey()).withSync(zone.getValue()))
        .toList();
  }
}
