package dev.keel.gateway.api;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.RecordJson;
import dev.keel.runtime.access.ByteQuota;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a topic outside any group, with a reader that lasts for one request. */
record ReadEndpoint(InternalClient client) {
  record ReadResponse(List<RecordJson> records, String cursor) {
    static ReadResponse of(Page page) {
      return new ReadResponse(
          page.records().stream().map(RecordJson::of).toList(), page.cursor().toString());
    }
  }

  PendingResponse read(RoutedRequest request) {
    RequestFields query = RequestFields.ofQuery(request, "from", "max", "waitMs", "skipExpired");
    FetchLimits fetchLimits = FetchLimits.in(query);
    ByteQuota quota = request.caller().consumeQuota();
    HttpQuotas.requireWithin(quota);
    CompletableFuture<Reader> opened =
        client.readForCaller(TopicEndpoints.nameIn(request), startIn(query));
    return PendingResponse.waiting(
        opened
            .thenCompose(fetchLimits::poll)
            .thenApply(
                page -> {
                  HttpQuotas.charge(quota, page.records());
                  return ReadResponse.of(page);
                }),
        fetchLimits.maxWait(),
        () -> {
          var unused = opened.thenAccept(Reader::close);
        });
  }

  static Start startIn(RequestFields fields) {
    return fields.text("from").map(Start::parse).orElse(Start.EARLIEST);
  }
}
