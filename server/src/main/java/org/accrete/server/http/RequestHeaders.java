package org.accrete.server.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.client.BoundToken;
import org.accrete.client.HttpChecksum;
import org.accrete.client.SeenPosition;

/** What a node needs of a request's first line and headers, which can take far more heap. */
record RequestHeaders(
    String method,
    String uri,
    String authorization,
    String challenge,
    String checksum,
    String encryptedTarget,
    String ifMatch,
    String position,
    long length,
    boolean chunked,
    boolean expectsContinue,
    boolean keepAlive) {
  private static final int MOST_HEADERS = 100;

  /** Makes headers that take only so many. With more, the request is malformed. */
  static final HttpHeadersFactory BOUNDED =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          DefaultHttpHeadersFactory usual = DefaultHttpHeadersFactory.headersFactory();
          AtomicInteger count = new AtomicInteger();
          return usual
              .withNameValidator(name -> {
                if (count.incrementAndGet() > MOST_HEADERS) {
                  throw new TooLongHttpHeaderException("too many headers");
                }
                usual.getNameValidator().validateName(name);
              })
              .newHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  static RequestHeaders of(HttpRequest request) {
    return new RequestHeaders(
        request.method().name(),
        request.uri(),
        request.headers().get(HttpHeaderNames.AUTHORIZATION, ""),
        request.headers().get(BoundToken.CHALLENGE, ""),
        request.headers().get(HttpChecksum.HEADER, ""),
        request.headers().get(RequestCipher.HEADER, ""),
        String.join(",", request.headers().getAll(HttpHeaderNames.IF_MATCH)),
        request.headers().get(SeenPosition.HEADER, ""),
        HttpUtil.getContentLength(request, 0L),
        HttpUtil.isTransferEncodingChunked(request),
        HttpUtil.is100ContinueExpected(request),
        HttpUtil.isKeepAlive(request));
  }
}
