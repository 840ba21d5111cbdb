package dev.keel.gateway.grpc;

import dev.keel.client.Reader;
import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.api.FetchLimits;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import java.util.concurrent.CompletableFuture;
import keel.v1.ReadRequest;
import org.jspecify.annotations.Nullable;

/** The pages of one Read call, from a reader that lasts as long as the call. */
final class ReadResponder implements Responder<ReadRequest, keel.v1.Page> {
  /** An empty page this often lets the caller tell a quiet topic from a frozen broker. */
  private static final int WAIT_MILLIS = 1000;

  private final InternalClient client;
  private final CallResources resources;
  private final ByteQuota quota;
  private @Nullable CompletableFuture<Reader> opened;

  ReadResponder(InternalClient client, CallResources resources, Principal caller) {
    this.resources = resources;
    this.quota = caller.consumeQuota();
    this.client = client;
  }

  @Override
  public CompletableFuture<keel.v1.Page> respond(ReadRequest request) {
    FetchLimits limits =
        RecordMessages.limitsOf(
            request.getMaxRecords(), WAIT_MILLIS, request.getSkipExpired() && opened == null);
    if (opened == null) {
      opened = client.readForCaller(request.getTopic(), RecordMessages.startOf(request.getStart()));
    }
    return opened
        .thenCompose(limits::poll)
        .thenApply(
            page -> {
              if (page.records().isEmpty()) {
                resources.requireMajority(); // Or the caller would take the topic to be quiet.
              }
              return keel.v1.Page.newBuilder()
                  .addAllRecords(
                      RecordMessages.messagesOf(page.records(), request.getHeaderListOnly()))
                  .setCursor(page.cursor().toString())
                  .build();
            });
  }

  @Override
  public ByteQuota quota() {
    return quota;
  }

  @Override
  public void close() {
    if (opened != null) {
      var unused = opened.thenAccept(Reader::close);
    }
  }
}
