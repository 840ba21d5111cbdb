package dev.keel.gateway.api;

import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.DrainJson;

/** Drains and removes brokers. Each call answers at once, with the progress so far. */
record BrokerEndpoints(BrokerDrains drains) {
  PendingResponse drain(RoutedRequest request) {
    return PendingResponse.changing(drains.drain(request.name("broker")).thenApply(DrainJson::of));
  }

  PendingResponse describeDrain(RoutedRequest request) {
    return PendingResponse.reading(
        drains.describe(request.name("broker")).thenApply(DrainJson::of));
  }

  PendingResponse cancelDrain(RoutedRequest request) {
    return PendingResponse.changing(drains.cancel(request.name("broker")).thenApply(DrainJson::of));
  }

  PendingResponse remove(RoutedRequest request) {
    return PendingResponse.changing(drains.remove(request.name("broker")).thenApply(DrainJson::of));
  }
}
