package dev.keel.gateway.api;

import dev.keel.client.KeelClient;
import dev.keel.client.read.Page;
import dev.keel.client.read.Reader;
import dev.keel.gateway.http.Request;
import dev.keel.gateway.http.Work;
import dev.keel.gateway.json.RecordJson;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.result.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a topic outside any group, with a reader that lasts for one request. */
record Reading(KeelClient client) {
  record Read(List<RecordJson> records, String cursor) {
    static Read of(Page page) {
      return new Read(
          page.records().stream().map(RecordJson::of).toList(), page.cursor().toString());
    }
  }

  Work read(Request request) {
    Fields query = Fields.ofQuery(request, "from", "max", "waitMs", "skipExpired");
    Appetite appetite = Appetite.in(query);
    CompletableFuture<Reader> opened = client.read(TopicCalls.nameIn(request), startIn(query));
    return Work.waiting(
        opened.thenCompose(reader -> poll(reader, appetite)).thenApply(Read::of),
        appetite.patience(),
        () -> {
          var unused = opened.thenAccept(Reader::close);
        });
  }

  static Start startIn(Fields fields) {
    return fields.text("from").map(Start::parse).orElse(Start.EARLIEST);
  }

  private static CompletableFuture<Page> poll(Reader reader, Appetite appetite) {
    CompletableFuture<Done> placed =
        appetite.skipExpired()
            ? reader.skipExpired()
            : CompletableFuture.completedFuture(Done.DONE);
    return placed.thenCompose(done -> reader.poll(appetite.max(), appetite.patience()));
  }
}
