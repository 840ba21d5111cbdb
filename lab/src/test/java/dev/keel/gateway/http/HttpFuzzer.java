package dev.keel.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keel.gateway.api.HttpApi;
import dev.keel.lab.fuzz.FuzzInput;
import dev.keel.lab.fuzz.FuzzedCluster;
import dev.keel.lab.fuzz.Fuzzer;
import dev.keel.runtime.access.Authenticator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * HTTP's framing, URLs and JSON bodies, served by a simulated cluster. A 500 is a bug. An input is
 * a request's head, an empty line and a body, whose length and host are filled in. {@code $member},
 * {@code $term}, {@code $generation} and {@code $cursor} stand for the last such value in an
 * answer.
 */
public final class HttpFuzzer implements Fuzzer {
  private static final Pattern FIELD =
      Pattern.compile("\"(member|term|generation|cursor)\" ?: ?\"?([\\w-]+)");
  private static final String MEMBERS = "POST /v1/groups/billing/members";

  private final Map<String, String> answered = new HashMap<>();
  private final HttpAuthorizer authorizer =
      new HttpAuthorizer(Authenticator.disabled(), new CrossSiteCheck("a"), "fuzzer");
  private FuzzedCluster target;
  private HttpRouter router;

  public HttpFuzzer() {
    startCluster();
  }

  @Override
  public void run(FuzzInput input) {
    if (target.isUsedUp()) {
      startCluster();
    }
    send(new String(input.rest(), ISO_8859_1));
  }

  private void startCluster() {
    target = new FuzzedCluster();
    router =
        new HttpRouter(
            HttpApi.routes(target.cluster().client(), () -> false, Optional::empty, Runnable::run),
            authorizer);
    send(MEMBERS + " HTTP/1.1\n\n{\"topics\": [\"arrivals\"]}");
    send(
        MEMBERS
            + "/$member/fetch HTTP/1.1\n\n{\"term\": $term, \"generation\": $generation, \"waitMs\": 500}");
  }

  private void send(String template) {
    String text = template;
    for (var field : answered.entrySet()) {
      text = text.replace("$" + field.getKey(), field.getValue());
    }
    if (!text.contains("Host:")) {
      text = text.replaceFirst("\r?\n", "$0Host: a$0");
    }
    String[] parts = text.split("\n\n", 2);
    if (parts.length == 2) {
      text =
          parts[0].replace("\n", "\r\n")
              + "\r\nContent-Length: "
              + parts[1].length()
              + "\r\n\r\n"
              + parts[1];
    }
    var channel =
        new EmbeddedChannel(
            new HttpServerCodec(),
            new RequestAssembler(1 << 20, new MemoryBudget(1 << 20), authorizer));
    channel.writeInbound(Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1)));
    for (Object request : channel.inboundMessages()) {
      if (request instanceof IncomingRequest.Whole whole) {
        serve(whole);
      }
    }
    channel.finishAndReleaseAll();
  }

  private void serve(IncomingRequest.Whole request) {
    PendingResponse pending;
    try {
      pending = router.start(request.head(), request.body());
    } catch (RuntimeException refusal) {
      requireRefusal(refusal);
      return;
    }
    for (int i = 0; i < 50 && !pending.answer().isDone(); i++) {
      target.cluster().runFor(Duration.ofMillis(20));
    }
    if (pending.answer().isCompletedExceptionally()) {
      requireRefusal(pending.answer().exceptionNow());
    } else if (pending.answer().isDone()) {
      String body = HttpResponses.ok(pending.answer().join()).content().toString(ISO_8859_1);
      FIELD.matcher(body).results().forEach(field -> answered.put(field.group(1), field.group(2)));
    }
    pending.cleanUp().run();
  }

  private static void requireRefusal(Throwable thrown) {
    if (HttpResponses.of(HttpProblem.of(thrown))
        .status()
        .equals(HttpResponseStatus.INTERNAL_SERVER_ERROR)) {
      throw new AssertionError("The answer is a 500.", thrown);
    }
  }
}
