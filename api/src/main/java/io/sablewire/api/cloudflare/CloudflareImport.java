package io.sablewire.api.cloudflare;

import com.google.common.collect.Sets;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.HttpData;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import io.netty.handler.codec.http.multipart.HttpPostRequestDecoder;
import io.netty.handler.codec.http.multipart.InterfaceHttpData;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.write.NameEditor;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ZoneFileRoutes;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/** Adds the records of an uploaded zone file to a zone, in one write. It deletes nothing. */
record CloudflareImport(ZoneWriter writer, ZoneFileRoutes zoneFiles) {
  private static final int MAX_RECORD_COUNT = 10_000;

  private record Result(int recsAdded, long totalRecordsParsed) {}

  private static final class RecordAdder implements NameEditor {
    private final Map<DnsName, List<RRset>> additions;
    private int addedCount;

    RecordAdder(Map<DnsName, List<RRset>> additions) {
      this.additions = additions;
    }

    @Override
    public void editNames(
        Zone zone, long domainVersion, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
      addedCount = 0;
      rrsetsByName.forEach(
          (name, rrsets) -> {
            for (RRset rrset : Objects.requireNonNull(additions.get(name))) {
              addedCount += addRecords(name, rrsets, rrset);
            }
          });
    }

    @Override
    public void forEachAddressedRRset(BiConsumer<DnsName, Integer> action) {
      additions.forEach(
          (name, rrsets) -> rrsets.forEach(rrset -> action.accept(name, rrset.type())));
    }
  }

  ApiResponse importRecords(ApiRequest request, Zone zone) throws Exception {
    byte[] file = readFile(request);
    ZoneFileRoutes.ParsedFile parsed =
        zoneFiles.parseCloudflareFile(request, zone.domain(), file, MAX_RECORD_COUNT);

    Map<DnsName, List<RRset>> additions = new HashMap<>();
    int rdataBytes = 0;
    for (NameRecords records : parsed.names()) {
      additions.put(zone.domain().resolve(records.name()), records.rrsets());
      rdataBytes += records.getRdataBytes();
    }
    RecordAdder editor = new RecordAdder(additions);
    ZoneTarget target = request.createZoneTarget(zone.id());
    writer
        .submit(new WriteRequest.EditNames(target, additions.keySet(), rdataBytes, editor))
        .join();
    List<Envelope.Message> messages =
        parsed.notes().stream().map(note -> new Envelope.Message(1000, note)).toList();
    return ApiResponse.ok(
        new Envelope(
            true, List.of(), messages, new Result(editor.addedCount, parsed.recordCount()), null));
  }

  /** Returns how many records were new. If any was, the whole RRset gets the new TTL. */
  private static int addRecords(DnsName owner, Map<Integer, RRset> rrsets, RRset additions) {
    RRsetDraft draft = new RRsetDraft(rrsets, additions.type());
    int addedCount = 0;
    for (Bytes rdata : additions.rdata()) {
      if (draft.addRecord(rdata)) {
        draft.setTtl(additions.ttl());
        addedCount++;
      }
    }
    draft.storeRRset();
    draft.checkCnameConflict(owner);
    return addedCount;
  }

  private static byte[] readFile(ApiRequest request) throws IOException {
    FullHttpRequest form =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "/",
            Unpooled.wrappedBuffer(request.getBodyBytes()));
    String contentType = request.getContext().request().getHeader(HttpHeaderNames.CONTENT_TYPE);
    form.headers().set(HttpHeaderNames.CONTENT_TYPE, Objects.requireNonNullElse(contentType, ""));
    HttpPostMultipartRequestDecoder decoder;
    try {
      if (!HttpPostRequestDecoder.isMultipart(form)) {
        throw new ApiException(415, "The body must be multipart/form-data with the part \"file\"");
      }
      decoder = new HttpPostMultipartRequestDecoder(new DefaultHttpDataFactory(false), form);
    } catch (DecoderException e) {
      throw new ApiException(400, "Invalid multipart body: " + e.getMessage());
    }
    try {
      Set<String> unusedNames = Sets.newHashSet("file", "proxied");
      for (InterfaceHttpData part : decoder.getBodyHttpDatas()) {
        if (!unusedNames.remove(part.getName().toLowerCase(Locale.ROOT))) {
          throw new ApiException(
              400,
              "The multipart body has a repeated or unknown part \"%s\"; expected one \"file\" and at most one \"proxied\""
                  .formatted(part.getName()));
        }
      }
      if (!(decoder.getBodyHttpData("file") instanceof HttpData file)) {
        throw new ApiException(400, "The multipart body has no complete part \"file\"");
      }
      if (decoder.getBodyHttpData("proxied") instanceof HttpData proxied
          && !proxied.getString().matches("(?i)false|")) {
        throw new ApiException(400, "Proxying is not supported; remove proxied=true");
      }
      return file.get();
    } finally {
      decoder.destroy();
    }
  }
}
