package io.sablewire.api.http;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Limits the number of an HTTP/1.1 request's headers, for which Vert.x has no option. No quota sees
 * a request before its last header, and 8 KiB of short ones occupy 30 times as much memory.
 */
final class HeaderCountDecoder extends VertxHttpRequestDecoder {
  static final int MAX_HEADER_COUNT = 128;

  private int headerCount;

  private HeaderCountDecoder(Http1ServerConfig config) {
    super(config);
  }

  /** Must run before {@code connection} has decoded anything. Does nothing for HTTP/2. */
  static void replaceDecoder(HttpConnection connection, Http1ServerConfig config) {
    ChannelPipeline pipeline = ((ConnectionBase) connection).channel().pipeline();
    var context = pipeline.context(VertxHttpRequestDecoder.class);
    if (context != null) {
      pipeline.replace(context.name(), context.name(), new HeaderCountDecoder(config));
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException(
          "The request has more than %d headers".formatted(MAX_HEADER_COUNT));
    }
    return super.splitHeaderName(line, start, length);
  }
}
