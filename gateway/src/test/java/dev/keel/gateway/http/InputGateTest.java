package dev.keel.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputGateTest {
  @Test
  void requestsAreDecodedOnlyAFewAheadOfTheOneThatWaits() {
    List<HttpRequest> decoded = new ArrayList<>();
    var waitsAfterEach =
        new SimpleChannelInboundHandler<HttpRequest>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            decoded.add(request);
            context.channel().config().setAutoRead(false);
          }
        };
    var channel = new EmbeddedChannel(new InputGate(), new HttpRequestDecoder(), waitsAfterEach);

    channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n".repeat(3000), US_ASCII));
    assertThat(decoded).hasSizeBetween(1, 60);

    for (int i = 0; i < 3000; i++) {
      channel.config().setAutoRead(true);
    }
    assertThat(decoded).hasSize(3000);
  }
}
